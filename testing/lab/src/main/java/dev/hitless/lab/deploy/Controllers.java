package dev.hitless.lab.deploy;

import static java.util.Objects.requireNonNull;

import dev.hitless.lab.LabException;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Layout.ControllerSite;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Jvm;
import dev.hitless.lab.process.Pid;
import dev.hitless.lab.process.Role;
import dev.hitless.testdisk.TestDisk;
import dev.hitless.trust.AdminToken;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/** The lab's controllers and their disks. */
public final class Controllers {
  public static final Duration READY_LIMIT = Duration.ofMinutes(5);

  private final Site site;
  private final Routes routes;
  private final Health health;
  private final Map<String, Object> diskLocks = new ConcurrentHashMap<>();
  private final Map<String, List<Duration>> syncDelays = new ConcurrentHashMap<>();
  private volatile Disks disks = Disks.PLAIN;

  Controllers(Site site, Routes routes) {
    this.site = site;
    this.routes = routes;
    health = new Health(site.dir().ca());
  }

  public List<String> names() {
    return site.layout().controllers().stream().map(ControllerSite::name).toList();
  }

  /** Before they first start. */
  public void use(Disks kind) {
    disks = kind;
  }

  public void start(String name, Jvm jvm) {
    ControllerSite own = siteOf(name);
    String bind = own.host().equals(Layout.LOOPBACK) ? own.host() + ":" : "0.0.0.0:";
    List<String> arguments = new ArrayList<>();
    arguments.add("controller");
    arguments.add("--name=" + name);
    arguments.add("--data-dir=" + site.dir().controllerDisk(name));
    arguments.add("--certificates=" + site.dir().certificates());
    arguments.add("--api-listen=" + bind + own.apiPort());
    arguments.add("--agent-listen=" + bind + own.agentPort());
    arguments.add("--peer-listen=" + bind + own.peerPort());
    arguments.add("--ledger-listen=" + bind + own.ledgerPort());
    for (ControllerSite member : site.layout().controllers()) {
      arguments.add(
          "--member=%s=%s,%s,%s"
              .formatted(
                  member.name(),
                  routes.amongControllers(member.host(), member.ledgerPort()),
                  routes.amongControllers(member.host(), member.peerPort()),
                  member.agents()));
    }
    arguments.addAll(jvm.controllerOptions());
    Jvm.Load load = site.load(site.layout().switchIds());
    List<String> command = jvm.command(Role.CONTROLLER, load, arguments);
    site.supervisor()
        .start(
            name,
            switch (disks) {
              case PLAIN -> command;
              case DELAYABLE -> testDisk(name).commandWithoutRecord(command);
              case RECORDED -> testDisk(name).command(command);
            });
  }

  /** Does what {@code hitless cluster init} does, as soon as all of them run. */
  public void found() {
    String token = AdminToken.read(site.dir().certificates());
    await(
        names().getFirst(),
        url -> {
          names().forEach(site.supervisor()::requireNotCrashed);
          return health.founds(url, token);
        });
  }

  public boolean isReady(String name) {
    return health.isReady(siteOf(name).url());
  }

  public void awaitReady(String name) {
    await(name, health::isReady);
  }

  public void awaitVoting(String name) {
    await(name, health::votes);
  }

  /** Outlasts other faults that kill it meanwhile, but not a crash. */
  private void await(String name, Predicate<String> ofUrl) {
    Waiting.require(
        READY_LIMIT,
        () -> {
          site.supervisor().requireNotCrashed(name);
          return ofUrl.test(siteOf(name).url());
        },
        () -> name + " isn't ready: see " + site.supervisor().log(name));
  }

  /** Copies each disk as a crash would leave it now, freezing its controller meanwhile. */
  public void keepOldDisks() {
    for (String name : names()) {
      Pid pid = site.supervisor().get(name);
      pid.pause();
      Waiting.require(READY_LIMIT, pid::isPaused, () -> name + " hasn't stopped");
      Folders.copy(site.dir().controllerDisk(name), site.dir().oldControllerDisk(name));
      pid.resume();
      awaitReady(name);
    }
  }

  /** Fails unless a fault of their disks would really have its effect. They must all run. */
  public void requireTestDisks() {
    for (String name : names()) {
      if (disks != Disks.PLAIN && !TestDisk.isLoadedBy(site.supervisor().get(name).number())) {
        throw new LabException(name + " has no test disk: see " + site.supervisor().log(name));
      }
    }
  }

  /** Of delays that overlap the longest counts, and it outlasts a restart or a change of disk. */
  public void slowDisk(String name, Duration delay) {
    synchronized (diskLock(name)) {
      syncDelays.computeIfAbsent(name, _ -> new ArrayList<>()).add(delay);
      applyDelay(name);
    }
  }

  public void stopSlowingDisk(String name, Duration delay) {
    synchronized (diskLock(name)) {
      requireNonNull(syncDelays.get(name)).remove(delay);
      applyDelay(name);
    }
  }

  private void applyDelay(String name) {
    if (syncDelays.get(name) instanceof List<Duration> delays) {
      testDisk(name).delaySyncs(delays.stream().max(Duration::compareTo).orElse(Duration.ZERO));
    }
  }

  /** The controller must be dead. */
  public void losePower(String name) {
    synchronized (diskLock(name)) {
      testDisk(name).losePower();
      applyDelay(name);
    }
  }

  public void emptyDisk(String name) {
    synchronized (diskLock(name)) {
      testDisk(name).forget();
      applyDelay(name);
      Folders.delete(site.dir().controllerDisk(name));
    }
  }

  public void restoreOldDisk(String name) {
    synchronized (diskLock(name)) {
      emptyDisk(name);
      Folders.copy(site.dir().oldControllerDisk(name), site.dir().controllerDisk(name));
    }
  }

  /** Faults that overlap may change one disk at the same time. */
  private Object diskLock(String name) {
    return diskLocks.computeIfAbsent(name, _ -> new Object());
  }

  private TestDisk testDisk(String name) {
    return site.dir().controllerTestDisk(name);
  }

  private ControllerSite siteOf(String name) {
    return site.layout().controllers().get(names().indexOf(name));
  }
}
