package dev.hitless.controller.server.service;

import com.google.protobuf.Parser;
import dev.hitless.controller.server.api.ProblemException;
import dev.hitless.ledger.raft.Member;
import dev.hitless.ledger.state.Ledger;
import dev.hitless.protocol.Feature;
import dev.hitless.wire.api.AddControllerRequest;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.ledger.AdminRecord;
import dev.hitless.wire.ledger.Setting;
import dev.hitless.wire.ledger.Spare;
import dev.hitless.wire.ledger.Vacancy;
import java.time.Duration;
import java.util.SortedMap;
import java.util.TreeMap;

/** What the ledger says of spare controllers, and of the places that they are about to fill. */
record SpareNotes(ServiceContext parts) {
  static final Duration USUAL_WAIT = Duration.ofMinutes(10);
  private static final Duration SHORTEST_WAIT = Duration.ofSeconds(5);

  private static final String SPARES = "spare/";
  private static final String VACANCIES = "vacancy/";

  /** By name. A note is void once an operator has removed its controller. */
  SortedMap<String, Spare> sparesIn(Ledger ledger) {
    SortedMap<String, Spare> all = under(SPARES, ledger, Spare.parser());
    all.entrySet()
        .removeIf(
            each -> parts.log().lastRemovalOf(each.getKey()) > each.getValue().getKnownRemoval());
    return all;
  }

  /** By an id of the leader that opened each, so that a deposed one can't close a later one. */
  static SortedMap<String, Vacancy> vacanciesIn(Ledger ledger) {
    return under(VACANCIES, ledger, Vacancy.parser());
  }

  /** Throws, with nothing changed, if the request's options for a spare can't be followed. */
  void check(AddControllerRequest request) {
    if (request.hasReplaceAfterMs() && !request.getSpare()) {
      throw ProblemException.invalid("replaceAfterMs is only for a spare");
    } else if (waitMsOf(request) < SHORTEST_WAIT.toMillis()) {
      throw ProblemException.invalid("replaceAfterMs must be at least " + SHORTEST_WAIT.toMillis());
    }
  }

  /** Throws if that controller can't be a spare now. */
  void requirePossible(String name) {
    if (!parts.coreQueries().read(ledger -> ledger.has(Feature.SPARES))) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          "a spare needs format level %d. Run hitless cluster raise-level"
              .formatted(Feature.SPARES.since()));
    } else if (isVoter(name)) {
      throw new ProblemException(
          Problem.Reason.CONFLICT,
          name + " is a voter. Remove it, and start it with --join and an empty folder first");
    }
  }

  /** The controller has been added. The spares that have been used up are forgotten. */
  void onAdded(Member member, AddControllerRequest request) {
    if (!request.getSpare()) {
      forget(member.name());
      return;
    }
    parts.coreQueries().read(this::sparesIn).keySet().stream()
        .filter(this::isVoter)
        .forEach(this::forget);
    put(
        member.name(),
        Spare.newBuilder()
            .setAddress(member.address())
            .setDetails(member.details())
            .setWaitMs(waitMsOf(request))
            .setKnownRemoval(parts.log().lastRemovalOf(member.name()))
            .build());
  }

  private static long waitMsOf(AddControllerRequest request) {
    return request.hasReplaceAfterMs()
        ? Integer.toUnsignedLong(request.getReplaceAfterMs())
        : USUAL_WAIT.toMillis();
  }

  private boolean isVoter(String name) {
    return parts.log().status().voters().stream().anyMatch(each -> each.name().equals(name));
  }

  /** False if there was no note of it. */
  boolean forget(String name) {
    boolean isNoted = parts.coreQueries().read(ledger -> ledger.setting(SPARES + name).isPresent());
    if (isNoted) {
      write(Setting.newBuilder().setKey(SPARES + name));
    }
    return isNoted;
  }

  void put(String name, Spare spare) {
    write(Setting.newBuilder().setKey(SPARES + name).setValue(spare.toByteString()));
  }

  void open(String id, Vacancy vacancy) {
    write(Setting.newBuilder().setKey(VACANCIES + id).setValue(vacancy.toByteString()));
  }

  void close(String id) {
    write(Setting.newBuilder().setKey(VACANCIES + id));
  }

  private void write(Setting.Builder setting) {
    CoreAnswers.administer(parts.coreQueries(), AdminRecord.newBuilder().setSetting(setting));
  }

  private static <M> SortedMap<String, M> under(String prefix, Ledger ledger, Parser<M> parser) {
    var all = new TreeMap<String, M>();
    ledger
        .settingsUnder(prefix)
        .forEach(
            (key, value) ->
                all.put(key.substring(prefix.length()), AdminCall.parse(parser, value)));
    return all;
  }
}
