package dev.hitless.agent.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import dev.hitless.agent.core.Event;
import dev.hitless.agent.server.disk.ReceiptFolder;
import dev.hitless.agent.server.disk.RevokedFolder;
import dev.hitless.agent.server.process.FakeController.Peer;
import dev.hitless.agent.server.stream.ConnectionContext;
import dev.hitless.agent.server.stream.ControllerAddress;
import dev.hitless.agent.server.stream.ControllerConnections;
import dev.hitless.agent.server.stream.ControllerList;
import dev.hitless.agent.server.stream.HandshakeQueue;
import dev.hitless.agent.server.stream.HostResolver;
import dev.hitless.agent.server.stream.ReconnectPacer;
import dev.hitless.knownbug.KnownBug;
import dev.hitless.openflow.connection.Endpoint;
import dev.hitless.protocol.Receipts;
import dev.hitless.trust.Authority;
import dev.hitless.trust.Credentials;
import dev.hitless.trust.Endorsement;
import dev.hitless.trust.Identity;
import dev.hitless.trust.PackedSerials;
import dev.hitless.trust.SerialNumber;
import dev.hitless.wire.agent.Challenge;
import dev.hitless.wire.agent.Countersignature;
import dev.hitless.wire.agent.Hello;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Order;
import dev.hitless.wire.agent.Orders;
import dev.hitless.wire.agent.Receipt;
import dev.hitless.wire.agent.Release;
import dev.hitless.wire.agent.Report;
import dev.hitless.wire.agent.Revoked;
import dev.hitless.wire.agent.Survey;
import dev.hitless.wire.agent.Witnessed;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The machine of c3 is stolen, and the agent's flags name it. */
@Timeout(300)
class StolenControllerTest {
  private static final List<String> NAMES = List.of("c1", "c2", "c3");

  private static final int FEW_RECEIPTS = 16;

  private final Path folder;
  private final Site site;
  private final EventLoopGroup loops = Endpoint.newLoops(1, "links");
  private final Map<String, FakeController> controllers = new ConcurrentHashMap<>();
  private final Map<String, BlockingQueue<Peer>> greeted = new ConcurrentHashMap<>();
  private final BlockingQueue<Event.Received> received = new LinkedBlockingQueue<>();
  private final SerialNumber stolen;

  private final Mark mark = Mark.newBuilder().setPosition(1).build();

  StolenControllerTest(@TempDir Path folder) throws IOException {
    this.folder = folder;
    site = new Site(folder);
    site.own(loops::shutdownGracefully);
    for (String name : NAMES) {
      Authority.in(folder).issueController(name, List.of(), name.equals("c2"));
      var hellos = new LinkedBlockingQueue<Peer>();
      greeted.put(name, hellos);
      controllers.put(name, site.own(new FakeController(folder, name, 0, hellos::add)));
    }
    stolen = SerialNumber.read(folder.resolve("c3.pem"));
  }

  @AfterEach
  void stop() throws Exception {
    site.close();
  }

  @Test
  void itLosesItsStreamAndGetsNoneFromTheNextAgentUntilItIsReinstated() throws Exception {
    ControllerConnections first = startAgent();
    Peer thief = next("c3");
    tell(next("c1"), revoked(7, stolen));
    thief.ended.get(1, TimeUnit.MINUTES);
    first.close();

    int dialled = controller("c3").connections();
    startAgent();
    await().atMost(Site.PATIENCE).until(() -> controller("c3").connections() > dialled + 2);
    assertThat(hellosAt("c3")).isEmpty();

    tell(next("c1"), revoked(8));
    next("c3");
    assertThat(disk().contains(stolen)).isFalse();
  }

  /** It tries its own signature, an agent's, and a true one of an older challenge. */
  private void assertTheThiefIsNotObeyed() throws Exception {
    Peer thief = next("c3");
    SerialNumber honest = SerialNumber.read(folder.resolve("c1.pem"));
    thief.send(revoked(9, honest).setVoters(1).addOrders(Order.newBuilder().setId(666)).build());
    long nonce = thief.challenges.take().getNonce();
    thief.send(countersigned(Identity.controller("c3"), stolen, nonce, nonce));
    thief.send(countersigned(Identity.agent(Site.ID.value()), stolen, nonce, nonce));
    thief.send(countersigned(Identity.controller("c1"), stolen, nonce - 1, nonce));
    thief.send(countersigned(Identity.controller("c1"), honest, nonce, nonce));
    thief.challenges.clear();
    thief.challenges.take();

    next("c2").send(revoked(7, stolen).build());
    next("c1").send(revoked(7, stolen).addOrders(Order.newBuilder().setId(1)).build());
    thief.ended.get(1, TimeUnit.MINUTES);

    assertThat(received.take().orders()).extracting(Order::getId).containsExactly(1L);
    assertThat(disk().contains(honest)).isFalse();
  }

  @Test
  void aControllerThatAloneIsHeardIsObeyedOnAnothersCountersignature() throws Exception {
    startWaryAgent(NAMES);
    Peer alone = next("c1");
    alone.send(Orders.newBuilder().addOrders(Order.newBuilder().setId(1)).build());

    while (received.isEmpty()) {
      Challenge asked = alone.challenges.poll(100, TimeUnit.MILLISECONDS);
      if (asked != null) {
        var subject = SerialNumber.parse(asked.getCertificate());
        long nonce = asked.getNonce();
        alone.send(countersigned(Identity.controller("c2"), subject, nonce, nonce));
      }
    }
  }

  /** Its disk is empty, or from a time when the cluster had one voter. */
  @Test
  void anAgentThatMissedTheRevocationTakesNoOrderFromIt() throws Exception {
    startWaryAgent(NAMES);

    assertTheThiefIsNotObeyed();
  }

  @Test
  void norDoesOneWithTwoAddresses() throws Exception {
    startWaryAgent(List.of("c1", "c3"));

    assertThat(obeysTheThiefAlone()).isFalse();
  }

  @Test
  void norOneWithOnlyItsAddressThatHasEverHeardOfASecondVoter() throws Exception {
    ControllerConnections first = startWaryAgent(List.of("c3"));
    Peer thief = next("c3");
    tell(thief, Orders.newBuilder().setVoters(1));
    thief.send(Orders.newBuilder().setVoters(2).build());
    await().atMost(Site.PATIENCE).until(() -> disk().severalVoters().exists());
    first.close();

    startWaryAgent(List.of("c3"));

    assertThat(obeysTheThiefAlone()).isFalse();
  }

  @Test
  void norOneWithAnEmptyDiskAndOnlyTheAddressOfAControllerThatIsCertifiedAsOneOfSeveral()
      throws Exception {
    startWaryAgent(List.of("c2"));

    assertThat(obeysAlone("c2")).isFalse();
  }

  /** With such a certificate, this is also how the agents of a cluster of one are first started. */
  @Test
  void norOneWithOnlyItsAddressAndAnEmptyDisk() throws Exception {
    startWaryAgent(List.of("c3"));

    boolean obeyed = obeysTheThiefAlone();

    KnownBug.shows("K12", "the thief", () -> assertThat(obeyed).as("the thief").isFalse());
  }

  @Test
  void anOperatorCanSayThatTheClusterHasShrunkToOneVoter() throws Exception {
    disk().severalVoters().set(true, Runnable::run);
    startAgent();
    Peer only = next("c1");

    tell(only, Orders.newBuilder().setVoters(1));

    assertThat(only.hello.getLoneController()).isTrue();
    assertThat(disk().severalVoters().exists()).isFalse();
  }

  /** An agent that asks for a second controller's word has held the order back. */
  private boolean obeysTheThiefAlone() throws Exception {
    return obeysAlone("c3");
  }

  private boolean obeysAlone(String name) throws Exception {
    Peer thief = next(name);
    thief.send(Orders.newBuilder().setVoters(1).addOrders(Order.getDefaultInstance()).build());
    await().atMost(Site.PATIENCE).until(() -> !received.isEmpty() || thief.challenges.size() > 1);
    return !received.isEmpty();
  }

  @Test
  void itCannotHaveTheTrueControllersRefusedNotEvenByTheNextAgent() throws Exception {
    SerialNumber first = SerialNumber.read(folder.resolve("c1.pem"));
    SerialNumber second = SerialNumber.read(folder.resolve("c2.pem"));
    ControllerConnections misled = startWaryAgent(NAMES);
    next("c2");
    next("c1").send(revoked(6).build());
    tell(next("c3"), revoked(Long.MAX_VALUE, first, second));
    misled.close();
    assertThat(disk().contains(first)).isTrue();
    assertThat(disk().isCertain(first)).isFalse();

    startWaryAgent(NAMES);
    Peer thief = next("c3");
    tellWithTheWordOf("c2", next("c1"), revoked(7, stolen));
    tellWithTheWordOf("c1", next("c2"), revoked(7, stolen));

    thief.ended.get(1, TimeUnit.MINUTES);
    assertThat(disk().isCertain(stolen)).isTrue();
    assertThat(disk().besides(Set.of(stolen))).isEmpty();
  }

  /** The second controller lags, and its stream would vouch for the thief. */
  @Test
  void oneControllersWordIsEnoughToStopItsOrders() throws Exception {
    startWaryAgent(NAMES);
    Peer thief = next("c3");
    next("c2").send(revoked(6).build());
    tell(thief, revoked(6));
    tell(next("c1"), revoked(7, stolen));

    thief.challenges.clear();
    thief.send(Orders.newBuilder().addOrders(Order.newBuilder().setId(666)).build());
    await().atMost(Site.PATIENCE).until(() -> !received.isEmpty() || thief.challenges.size() > 1);

    assertThat(received).isEmpty();
  }

  private void tellWithTheWordOf(String signer, Peer from, Orders.Builder news)
      throws InterruptedException {
    from.send(news.addOrders(Order.getDefaultInstance()).build());
    while (received.poll() == null) {
      Challenge asked = from.challenges.poll(100, TimeUnit.MILLISECONDS);
      if (asked != null) {
        var subject = SerialNumber.parse(asked.getCertificate());
        long nonce = asked.getNonce();
        from.send(countersigned(Identity.controller(signer), subject, nonce, nonce));
      }
    }
  }

  @Test
  void itCannotOutbidItsRevocationInAdvance() throws Exception {
    startAgent();
    Peer thief = next("c3");
    tell(thief, revoked(Long.MAX_VALUE));
    tell(next("c1"), revoked(7, stolen));

    thief.ended.get(1, TimeUnit.MINUTES);
  }

  @Test
  void neitherALaggingListNorOneThatMayLackSomeReinstatesIt() {
    RevokedFolder revoked = disk();
    revoked.learn(7, Set.of(stolen), true, Runnable::run);
    revoked.learn(6, Set.of(), true, Runnable::run);
    revoked.learn(9, Set.of(), false, Runnable::run);

    assertThat(disk().contains(stolen)).isTrue();
  }

  @Test
  void twoControllersThatLagDoNotUndoItsSecondRevocation() throws Exception {
    startAgent();
    Peer current = next("c1");
    Peer lagging = next("c2");
    SerialNumber twice = SerialNumber.parse("f1");
    tell(current, revoked(9, twice));

    tell(next("c3"), revoked(7, twice));
    tell(lagging, revoked(8));
    assertThat(disk().contains(twice)).isTrue();

    tell(current, revoked(10));
    tell(lagging, revoked(10));
    assertThat(disk().contains(twice)).isFalse();
  }

  @Test
  void theNextAgentShowsTheFirstAndTheNewestMarkThatItsDiskWasToldOfUntilARelease()
      throws Exception {
    List<Mark> marks =
        LongStream.rangeClosed(1, 4)
            .mapToObj(at -> mark.toBuilder().setPosition(at).build())
            .toList();
    ControllerConnections first = startAgent();
    Peer before = next("c1");
    assertThat(before.hello.hasWitnessed()).isTrue();
    var doubting = Survey.newBuilder().setAwaitsReceipts(true);
    tell(
        before,
        Orders.newBuilder()
            .addOrders(Order.newBuilder().setSurvey(doubting).setMark(marks.get(3))));
    for (Mark each : marks.subList(0, 2)) {
      var survey = Order.newBuilder().setSurvey(Survey.getDefaultInstance()).setMark(each);
      tell(before, Orders.newBuilder().addOrders(survey));
    }
    tell(before, Orders.newBuilder().setWitness(marks.get(2)));
    tell(before, Orders.newBuilder().setWitness(marks.get(1)));
    first.close();

    startAgent();
    Peer after = next("c1");
    assertThat(after.hello.getWitnessed())
        .isEqualTo(Witnessed.newBuilder().setSince(marks.get(0)).setLatest(marks.get(2)).build());

    var release = Order.newBuilder().setRelease(Release.getDefaultInstance()).setMark(marks.get(3));
    tell(after, Orders.newBuilder().addOrders(release));
    assertThat(disk().witnessed().get())
        .isEqualTo(Witnessed.newBuilder().setSince(marks.get(3)).build());
  }

  @Test
  void aRestoredLedgerThatHasRevokedItAgainCanReinstateItAtALowerRevision() {
    disk().learn(50, Set.of(stolen), true, Runnable::run);
    disk().learn(7, Set.of(stolen), false, Runnable::run);
    disk().learn(8, Set.of(), true, Runnable::run);

    assertThat(disk().contains(stolen)).isFalse();
  }

  @Test
  void aHeldLedgerIsToldOfTheRevocationsThatItLacks() throws Exception {
    SerialNumber kept = SerialNumber.parse("f1");
    SerialNumber longest = SerialNumber.parse("f".repeat(40));
    disk().learn(7, Set.of(kept, stolen, longest), true, Runnable::run);
    startAgent();
    Peer restored = next("c1");
    Orders.Builder question = revoked(9, kept);
    question.getRevokedBuilder().setWhole(false).setAsks(true);
    tell(restored, question);

    assertThat(PackedSerials.unpack(restored.remembered.get().toByteArray()))
        .containsExactlyInAnyOrder(stolen, longest);
  }

  @Test
  void aHeldLedgerIsNotToldOfWhatItHasReinstatedUnlessThatWasRevokedAgain() throws Exception {
    SerialNumber reinstated = SerialNumber.parse("f1");
    disk().learn(7, Set.of(reinstated), false, Runnable::run);
    disk().learn(12, Set.of(stolen), false, Runnable::run);
    startAgent();
    Peer restored = next("c1");
    Orders.Builder question = revoked(9);
    Revoked.Builder list = question.getRevokedBuilder().setWhole(false).setAsks(true);
    for (SerialNumber each : List.of(reinstated, stolen)) {
      list.addReinstatedBuilder()
          .setSerial(ByteString.copyFrom(each.value().toByteArray()))
          .setRevision(8);
    }
    tell(restored, question);

    assertThat(PackedSerials.unpack(restored.remembered.get().toByteArray()))
        .containsExactly(stolen);
    assertThat(disk().contains(reinstated)).isFalse();
  }

  @Test
  void theNextAgentShowsAReceiptBeforeItsHelloUnlessItsCertificateWasReinstated() throws Exception {
    Receipt reinstated = Receipt.newBuilder().setCertificate("f1").setSeal(4).build();
    Receipt token = Receipt.newBuilder().setToken("leaver").setSeal(5).build();
    disk().receipts().keep(reinstated);
    ControllerConnections first = startAgent();
    Peer before = next("c1");
    tell(before, Orders.newBuilder().setKeep(token));
    assertThat(before.kept.get()).isEqualTo(5);
    first.close();

    startAgent();

    assertThat(next("c1").receipts).containsExactly(token);
  }

  @Test
  void theNextAgentsHelloHasTheSealedMarkOfAReceipt() throws Exception {
    Mark sealed = Mark.newBuilder().setPosition(9).setSeal(1).build();
    ControllerConnections first = startAgent();
    Peer before = next("c1");
    tell(before, Orders.newBuilder().setKeep(Receipt.newBuilder().setMark(sealed).setSeal(5)));
    assertThat(before.kept.get()).isEqualTo(5);
    first.close();

    startAgent();

    assertThat(next("c1").hello.getWitnessed().getLatest()).isEqualTo(sealed);
  }

  @Test
  void onlyTheLatestReceiptsAreKept() {
    ReceiptFolder receipts = smallFolder();
    for (int position = 0; position <= FEW_RECEIPTS; position++) {
      receipts.keep(Receipt.newBuilder().setMark(Mark.newBuilder().setPosition(position)).build());
    }

    assertThat(disk().receiptsInForce())
        .hasSize(FEW_RECEIPTS)
        .allMatch(each -> each.getMark().getPosition() > 0);
  }

  @Test
  void theReceiptsOfAnotherClusterMakeWayForNewOnesWhateverTheirEpoch() {
    ReceiptFolder before = smallFolder();
    for (int seal = 0; seal < FEW_RECEIPTS; seal++) {
      before.keep(
          Receipt.newBuilder().setMark(Mark.newBuilder().setEpoch(99)).setSeal(seal).build());
    }
    Receipt own = Receipt.newBuilder().setMark(Mark.newBuilder().setEpoch(1)).build();

    assertThat(smallFolder().keep(own)).isTrue();
    assertThat(smallFolder().keep(own)).isTrue();

    assertThat(disk().receiptsInForce()).hasSize(FEW_RECEIPTS).containsOnlyOnce(own);
  }

  @Test
  void aControllerThatHasYetToHearOfItsReinstatementDoesNotShutItselfOut() throws Exception {
    startAgent();
    tell(next("c3"), revoked(7, stolen));

    assertThat(disk().contains(stolen)).isFalse();
  }

  @Test
  void itAloneCannotKeepTheAgentFromTheOthersButTwoOfThemCanDropIt() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    tell(next("c3"), naming("c3"));
    assertThat(controllerConnections.controllers().addresses()).hasSize(3);

    tell(next("c1"), naming("c1", "c2"));
    tell(next("c2"), naming("c1", "c2"));
    assertThat(controllerConnections.controllers().addresses())
        .containsExactly(address("c1"), address("c2"));
  }

  /** It has moved, or spells its own address otherwise. The others would have it dialled again. */
  @Test
  void aControllerThatDisownsTheAddressWhichAnotherNamesIsNotDropped() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    tell(next("c1"), naming("c1", "c2", "c3"));
    next("c2")
        .send(
            naming("c1", "c3")
                .addControllers("127.0.0.1:1")
                .addOrders(Order.getDefaultInstance())
                .build());

    assertThat(received.poll(30, TimeUnit.SECONDS)).as("its order").isNotNull();
    assertThat(controllerConnections.controllers().addresses())
        .containsExactlyInAnyOrder(address("c1"), address("c2"), address("c3"));
  }

  @Test
  void aSecondAddressOfOneControllerIsDroppedOnItsWord() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    String alias = address("c1").toString().replaceFirst(".*:", "[::ffff:127.0.0.1]:");
    tell(next("c1"), naming("c1", "c2", "c3"));
    tell(next("c2"), naming("c2", "c3").addControllers(alias));
    assertThat(controllerConnections.controllers().addresses()).hasSize(4);

    greetAsC1UntilThreeAreLeft(controllerConnections);
  }

  private void greetAsC1UntilThreeAreLeft(ControllerConnections controllerConnections) {
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () -> {
              Optional.ofNullable(hellosAt("c1").poll())
                  .ifPresent(again -> again.send(naming("c1", "c2", "c3").build()));
              return controllerConnections.controllers().addresses().size() == 3;
            });
  }

  @Test
  void theListOfARemovedControllerKeepsTheAgentFromNoNewcomer() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    tell(next("c3"), naming("c1", "c2", "c3"));
    next("c1").send(naming().addControllers("127.0.0.1:1").addControllers("127.0.0.1:2").build());

    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                controllerConnections
                    .controllers()
                    .addresses()
                    .contains(ControllerAddress.parse("127.0.0.1:2")));
  }

  @Test
  void aControllerThatSpellsEveryAddressOtherwiseIsNotDropped() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    tell(next("c2"), naming("c1", "c2"));
    next("c1").send(naming().addControllers("127.0.0.1:1").addControllers("127.0.0.1:2").build());
    await()
        .atMost(Duration.ofSeconds(60))
        .until(
            () ->
                controllerConnections
                    .controllers()
                    .addresses()
                    .contains(ControllerAddress.parse("127.0.0.1:2")));

    assertThat(controllerConnections.controllers().addresses()).contains(address("c1"));
  }

  @Test
  void aSecondAddressThatWasDroppedIsNotDialledAgainForTheSameList() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    String alias = address("c1").toString().replaceFirst(".*:", "[::ffff:127.0.0.1]:");
    Peer second = next("c2");
    tell(next("c1"), naming("c1", "c2", "c3"));
    tell(second, naming("c2", "c3").addControllers(alias));
    greetAsC1UntilThreeAreLeft(controllerConnections);

    tell(second, naming("c2", "c3").addControllers(alias));

    assertThat(controllerConnections.controllers().addresses()).hasSize(3);
  }

  /** A list has one address for each member, so one of the two leads astray, as an old name may. */
  @Test
  void ofTwoListedAddressesThatLedToOneControllerNeitherIsGivenUp() throws Exception {
    startAgent();
    String astray = address("c1").toString().replaceFirst(".*:", "[::ffff:127.0.0.1]:");
    tell(next("c1"), naming("c1", "c2", "c3").addControllers(astray));

    tell(next("c1"), naming("c1", "c2", "c3").addControllers(astray));

    assertThat(hellosAt("c1").poll(Site.PATIENCE.toSeconds(), TimeUnit.SECONDS)).isNotNull();
  }

  @Test
  void oneThatHasBeenRemovedIsDroppedOnceAnotherAgrees() throws Exception {
    ControllerConnections controllerConnections = startAgent();
    Peer first = next("c1");
    Peer third = next("c3");
    tell(first, naming("c1", "c2", "c3"));
    tell(third, naming("c1", "c2"));
    tell(first, naming("c1", "c2"));

    assertThat(controllerConnections.controllers().addresses())
        .containsExactly(address("c1"), address("c2"));
  }

  @Test
  void receiptsThatAreNotAmongTheLatestAreShownOnRequest() throws Exception {
    ReceiptFolder receipts = disk().receipts();
    for (int seal = 0; seal <= Receipts.PAGE; seal++) {
      receipts.keep(Receipt.newBuilder().setToken("t" + seal).setSeal(seal).build());
    }
    startAgent();
    Peer behind = next("c1");
    assertThat(behind.receipts).hasSize(Receipts.PAGE);

    tell(behind, Orders.newBuilder().setReceiptsBefore(1));

    assertThat(behind.kept.get(1, TimeUnit.MINUTES)).isEqualTo(1);
    assertThat(behind.receipts).extracting(Receipt::getToken).contains("t0");
  }

  /** The one that vouched has been cut off since, so it can't tell of the revocation. */
  @Test
  void itIsNotObeyedOnceItsRevocationCanHaveBeenAnswered() throws Exception {
    startWaryAgent(NAMES);
    Peer voucher = next("c1");
    Peer thief = next("c3");
    voucher.send(revoked(6).build());
    tell(thief, revoked(6));

    voucher.signOfLife = Orders.newBuilder().setCutOff(true).build();
    voucher.send(voucher.signOfLife);
    tell(voucher, Orders.newBuilder());
    Thread.sleep(Duration.ofMillis(6_500));
    thief.send(Orders.newBuilder().addOrders(Order.newBuilder().setId(666)).build());

    assertThat(received.poll(1, TimeUnit.SECONDS)).as("the thief's order").isNull();
  }

  private ReceiptFolder smallFolder() {
    return new ReceiptFolder(folder.resolve("disk/revoked/receipts"), FEW_RECEIPTS);
  }

  private RevokedFolder disk() {
    return new RevokedFolder(folder.resolve("disk/revoked"));
  }

  /** It obeys any one controller, so that tests of what it is told need no second one. */
  private ControllerConnections startAgent() {
    return startAgent(NAMES, true);
  }

  private ControllerConnections startWaryAgent(List<String> given) {
    return startAgent(given, false);
  }

  /** Its core says hello on every stream. */
  private ControllerConnections startAgent(List<String> given, boolean lone) {
    var tls = Credentials.load(folder, Identity.agent(Site.ID.value())).forDialingControllers();
    var hello = Report.newBuilder().setHello(Hello.newBuilder().setMark(mark)).build();
    var links = new CompletableFuture<ControllerConnections>();
    links.complete(
        new ControllerConnections(
            new ConnectionContext(
                Site.ID.value(),
                tls,
                site.trust(),
                loops.next(),
                new ReconnectPacer(loops, 100),
                new HandshakeQueue(loops.next()),
                new HostResolver(InetAddress::getAllByName),
                disk(),
                Runnable::run),
            new ControllerList(given.stream().map(this::address).toList(), false, lone),
            event -> {
              if (event instanceof Event.StreamOpened opened) {
                links.join().send(opened.stream(), List.of(hello));
              } else if (event instanceof Event.Received orders) {
                received.add(orders);
              }
              return CompletableFuture.completedFuture(null);
            },
            System::nanoTime));
    return site.own(links.join());
  }

  private FakeController controller(String name) {
    return Objects.requireNonNull(controllers.get(name));
  }

  private BlockingQueue<Peer> hellosAt(String name) {
    return Objects.requireNonNull(greeted.get(name));
  }

  private ControllerAddress address(String name) {
    return controller(name).address();
  }

  private Peer next(String name) throws InterruptedException {
    return hellosAt(name).take();
  }

  /** Returns once the agent has dealt with it. */
  private void tell(Peer from, Orders.Builder news) throws InterruptedException {
    from.send(news.addOrders(Order.getDefaultInstance()).build());
    received.take();
  }

  private Orders countersigned(Identity by, SerialNumber subject, long nonce, long saidNonce) {
    var given = Endorsement.of(subject, nonce, Credentials.load(folder, by).keys());
    return Orders.newBuilder()
        .setCountersignature(
            Countersignature.newBuilder()
                .setNonce(saidNonce)
                .setCertificates(ByteString.copyFrom(given.certificates()))
                .setSignature(ByteString.copyFrom(given.signature())))
        .build();
  }

  private Orders.Builder naming(String... names) {
    var orders = Orders.newBuilder();
    List.of(names).forEach(name -> orders.addControllers(address(name).toString()));
    return orders;
  }

  private static Orders.Builder revoked(long revision, SerialNumber... serials) {
    var list = Revoked.newBuilder().setRevision(revision).setWhole(true);
    List.of(serials)
        .forEach(each -> list.addSerials(ByteString.copyFrom(each.value().toByteArray())));
    return Orders.newBuilder().setRevoked(list);
  }
}
