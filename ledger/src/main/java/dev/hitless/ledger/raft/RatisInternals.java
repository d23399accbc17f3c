package dev.hitless.ledger.raft;

import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.util.JvmPauseMonitor;
import org.apache.ratis.util.LifeCycle;
import org.apache.ratis.util.TimeDuration;
import org.apache.ratis.util.Timestamp;
import org.jspecify.annotations.Nullable;

/**
 * What the log needs of classes that Ratis doesn't export, which is why its version is pinned. The
 * caller holds the division's lock, under which Ratis changes role, term, vote and members.
 */
final class RatisInternals {
  private static final String REASON = "hitless";
  private static final Map<Class<?>, Method[]> METHODS = new ConcurrentHashMap<>();

  private final RaftServer.Division division;

  RatisInternals(RaftServer.Division division) {
    this.division = division;
  }

  /** A follower that times out meanwhile becomes a candidate, but begins no election. */
  void holdElections(boolean held) throws IOException {
    call(field(division, "role"), "setLeaderElectionPause", held);
  }

  /**
   * For a server that has started, and without the lock. Ratis has a leader resign after a pause as
   * long as the wait before it may stand again, which is short here. If the pause has cost it the
   * lead, the other members say so.
   */
  void ignorePauses() {
    ((JvmPauseMonitor) field(division.getRaftServer(), "pauseMonitor")).stop();
  }

  /** For a server that has started, while no term or vote can change. */
  void storeTermsIn(TermFile file) {
    Object log = division.getRaftLog();
    Object storage = field(log, "storage");
    InvocationHandler redirecting =
        (_, method, arguments) ->
            method.getName().equals("getMetadataFile") ? file : forward(storage, method, arguments);
    try {
      replaceByProxy(log, "storage", redirecting);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis stores its terms otherwise", e);
    }
  }

  /** As a heartbeat would. */
  void restartElectionTimer() {
    Object timer = ((AtomicReference<?>) field(field(division, "role"), "followerState")).get();
    if (timer != null) {
      try {
        Field heard = timer.getClass().getDeclaredField("lastRpcTime");
        heard.setAccessible(true);
        heard.set(timer, Timestamp.currentTime());
      } catch (ReflectiveOperationException e) {
        throw new IllegalStateException("this release of Ratis has no lastRpcTime", e);
      }
    }
  }

  /**
   * For a server that has started, and without the lock. It runs on the thread that writes the log.
   */
  void afterEachSync(Runnable listener) {
    Object writer = field(division.getRaftLog(), "fileLogWorker");
    var ratis = (Runnable) field(writer, "submitUpdateCommitEvent");
    Runnable both =
        () -> {
          listener.run();
          ratis.run();
        };
    try {
      declared(writer, "submitUpdateCommitEvent").set(writer, both);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis doesn't tell of its syncs", e);
    }
  }

  /** Without the lock, as Ratis does when a leader's request says so. */
  void commitAsFollower(long index, long term) throws IOException {
    call(field(division, "state"), "updateCommitIndex", index, term, false);
  }

  /**
   * Without the lock, and from the next phase of the election under way. Ratis would wait no longer
   * than a follower does for a heartbeat. It would also store the new term under another lock than
   * any other term or vote, and of two writers at once, one finds its file gone.
   */
  void amendElection(Supplier<Duration> wait) {
    Object election = election();
    if (election == null || field(election, "server") instanceof Proxy) {
      return;
    }
    Object server = field(election, "server");
    InvocationHandler patient =
        (_, method, arguments) -> {
          if (method.getName().equals("getRandomElectionTimeout")) {
            return TimeDuration.valueOf(wait.get().toMillis(), TimeUnit.MILLISECONDS);
          }
          if (!method.getName().equals("initElection")) {
            return forward(server, method, arguments);
          }
          synchronized (division) {
            if (!election.equals(election())) {
              throw new IOException("the election is over");
            }
            return forward(server, method, arguments);
          }
        };
    try {
      replaceByProxy(election, "server", patient);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis times its elections otherwise", e);
    }
  }

  private static void replaceByProxy(Object owner, String name, InvocationHandler handler)
      throws ReflectiveOperationException {
    Field field = declared(owner, name);
    Class<?> type = field.getType();
    field.set(owner, Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private static @Nullable Object forward(Object target, Method method, Object[] arguments)
      throws Throwable {
    try {
      method.setAccessible(true);
      return method.invoke(target, arguments);
    } catch (InvocationTargetException e) {
      throw e.getTargetException();
    }
  }

  private @Nullable Object election() {
    return ((AtomicReference<?>) field(field(division, "role"), "leaderElection")).get();
  }

  boolean isHeldCandidate() {
    return division.getInfo().isCandidate() && election() == null;
  }

  /** Ends what Ratis does to a member that started as a listener, or outside its own list. */
  void runAsFollower() throws IOException {
    if (division.getInfo().isListener()) {
      call(division, "setRole", RaftPeerRole.FOLLOWER, REASON);
    }
    var lifeCycle = (LifeCycle) field(division, "lifeCycle");
    if (lifeCycle.compareAndTransition(LifeCycle.State.STARTING, LifeCycle.State.RUNNING)) {
      call(field(division, "role"), "startFollowerState", division, REASON);
    }
  }

  /** Also takes up the term, and stores it, if it is a later one. */
  void follow(long term) throws IOException {
    call(division, "changeToFollowerAndPersistMetadata", term, true, REASON);
  }

  /** Stores a vote in the present term, unless another has it. */
  boolean voteFor(RaftPeerId candidate) throws IOException {
    Object state = field(division, "state");
    Object earlier = call(state, "getVotedFor");
    if (earlier != null && !earlier.equals(candidate)) {
      return false;
    }
    call(state, "grantVote", candidate);
    call(state, "persistMetadata");
    return true;
  }

  /** Ratis goes by the list with the highest index of those that it has. */
  void addMembers(LogEntryProto list) throws IOException {
    call(field(division, "state"), "setRaftConf", list);
  }

  void forgetMembersFrom(long index) throws IOException {
    call(field(division, "state"), "truncate", index);
  }

  /** As a new leader has all its members. */
  void markCaughtUp(FollowerInfo follower) throws IOException {
    call(follower, "catchUp");
  }

  private static Object field(Object owner, String name) {
    try {
      return Objects.requireNonNull(declared(owner, name).get(owner));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("this release of Ratis has no " + name, e);
    }
  }

  private static Field declared(Object owner, String name) throws NoSuchFieldException {
    Field field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field;
  }

  private static @Nullable Object call(Object target, String name, Object... arguments)
      throws IOException {
    for (Method method : METHODS.computeIfAbsent(target.getClass(), Class::getDeclaredMethods)) {
      if (method.getName().equals(name) && takes(method.getParameterTypes(), arguments)) {
        try {
          method.setAccessible(true);
          return method.invoke(target, arguments);
        } catch (InvocationTargetException e) {
          throw e.getCause() instanceof IOException failure ? failure : new IOException(e);
        } catch (IllegalAccessException e) {
          throw new IOException(e);
        }
      }
    }
    throw new IllegalStateException("this release of Ratis has no " + name);
  }

  private static boolean takes(Class<?>[] types, Object[] arguments) {
    return types.length == arguments.length
        && IntStream.range(0, types.length)
            .allMatch(i -> types[i].isPrimitive() || types[i].isInstance(arguments[i]));
  }
}
