package dev.hitless.controller.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.Message;
import dev.hitless.controller.access.AuditLog;
import dev.hitless.controller.access.Permission;
import dev.hitless.controller.access.Principal;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.wire.api.AuditEntry;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.CommitStatus;
import dev.hitless.wire.api.Problem;
import dev.hitless.wire.api.Problem.Reason;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs every call, whichever way it came: bounds it, authorises it, and accounts for it. */
public final class Gateway {
  private static final Logger LOG = LoggerFactory.getLogger(Gateway.class);
  private static final int MOST_CALLS = 25_000;
  private static final List<String> SUBJECT_FIELDS = List.of("tenant", "requestId", "id", "name");
  private static final int LONGEST_AUDIT_TEXT = 1000;

  /** Gives each task a thread of its own, on which it may block. */
  static final Executor CALL_THREADS = task -> Thread.ofVirtual().name("call").start(task);

  /** Who is calling, and from which address. */
  record Caller(Principal principal, String address) {}

  private final Semaphore places = new Semaphore(MOST_CALLS);
  private final Supplier<Optional<String>> whyNotServing;
  private final AuditLog audit;
  private final MeterRegistry meters;

  public Gateway(Supplier<Optional<String>> whyNotServing, AuditLog audit, MeterRegistry meters) {
    this.whyNotServing = whyNotServing;
    this.audit = audit;
    this.meters = meters;
  }

  /** Waits for the calls under way. New ones must already be being turned away. */
  public void drain(Duration patience) throws InterruptedException {
    long deadline = System.nanoTime() + patience.toNanos();
    while (places.availablePermits() < MOST_CALLS && System.nanoTime() < deadline) {
      TimeUnit.MILLISECONDS.sleep(5);
    }
  }

  /** Parses and handles the request off the network's threads. Replies with it or a Problem. */
  void call(
      Endpoint<?, ?> endpoint, Caller caller, Supplier<Message> request, Consumer<Message> reply) {
    if (endpoint.permission() == Permission.NONE) {
      reply.accept(endpoint.handle(caller.principal(), endpoint.emptyRequest()));
      return;
    }
    Optional<String> closed = endpoint.needsCluster() ? whyNotServing.get() : Optional.empty();
    if (closed.isPresent()) {
      reply.accept(counted(endpoint, ProblemException.askElsewhere(closed.get()).problem()));
    } else if (!places.tryAcquire()) {
      reply.accept(counted(endpoint, ProblemException.askLater("too many calls").problem()));
    } else {
      CALL_THREADS.execute(
          () -> {
            try {
              reply.accept(counted(endpoint, run(endpoint, caller, request)));
            } finally {
              places.release();
            }
          });
    }
  }

  private Message run(Endpoint<?, ?> endpoint, Caller caller, Supplier<Message> parser) {
    Message request = endpoint.emptyRequest();
    Message answer;
    try {
      request = parser.get();
      authorise(endpoint, caller.principal(), request);
      answer = endpoint.handle(caller.principal(), request);
    } catch (ProblemException e) {
      answer = e.problem();
    } catch (InvalidPolicyException e) {
      answer = ProblemException.invalid(String.valueOf(e.getMessage())).problem();
    } catch (RuntimeException e) {
      LOG.error("{} failed", endpoint.name(), e);
      answer = ProblemException.askElsewhere("this controller failed; see its log").problem();
    }
    boolean change =
        endpoint.permission().changes()
            && !(request instanceof CommitRequest commit && commit.getValidateOnly());
    if (answer instanceof Problem problem && problem.getReason() == Reason.FORBIDDEN) {
      audit.denied(entry(endpoint, caller, request, answer));
    } else if (change) {
      audit.changed(entry(endpoint, caller, request, answer));
    }
    return answer;
  }

  /** Accounts for a call that was turned away before its body was read. */
  void turnedAway(Endpoint<?, ?> endpoint, String address, Problem problem) {
    counted(endpoint, problem);
    if (problem.getReason() == Reason.UNAUTHENTICATED) {
      var nobody = new Caller(Principal.NOBODY, address);
      audit.denied(entry(endpoint, nobody, endpoint.emptyRequest(), problem));
    }
  }

  private static void authorise(Endpoint<?, ?> endpoint, Principal principal, Message request) {
    String tenant = text(request, "tenant");
    if (!principal.may(endpoint.permission(), tenant)) {
      throw new ProblemException(
          Reason.FORBIDDEN,
          "%s may not call %s%s. An admin can make a token that may"
              .formatted(
                  principal,
                  endpoint.name(),
                  tenant.isEmpty() ? "" : " for tenant %.80s".formatted(tenant)));
    }
  }

  private Message counted(Endpoint<?, ?> endpoint, Message answer) {
    Counter.builder("hitless.api.calls")
        .description("Calls that were answered")
        .tags("call", endpoint.name(), "outcome", outcome(answer))
        .register(meters)
        .increment();
    return answer;
  }

  private static AuditEntry.Builder entry(
      Endpoint<?, ?> endpoint, Caller caller, Message request, Message answer) {
    var subject = new StringJoiner(" ");
    Message named = answer instanceof CommitStatus ? answer : request;
    for (String field : SUBJECT_FIELDS) {
      String value = text(named, field);
      if (!value.isEmpty()) {
        subject.add(value);
      }
    }
    String detail =
        switch (answer) {
          case Problem problem -> problem.getMessage();
          case CommitStatus status -> "version " + status.getVersion();
          default ->
              request.getSerializedSize() > LONGEST_AUDIT_TEXT
                  ? ""
                  : new String(JsonWriter.write(request), UTF_8);
        };
    return AuditEntry.newBuilder()
        .setActor(caller.principal().name())
        .setAddress(caller.address())
        .setCall(endpoint.name())
        .setSubject(shortened(subject.toString()))
        .setOutcome(outcome(answer))
        .setDetail(shortened(detail.strip()));
  }

  private static String shortened(String text) {
    return text.substring(0, Math.min(text.length(), LONGEST_AUDIT_TEXT));
  }

  private static String outcome(Message answer) {
    return answer instanceof Problem problem ? problem.getReason().name() : "OK";
  }

  private static String text(Message message, String field) {
    return Fields.named(message.getDescriptorForType(), field)
        .map(found -> (String) message.getField(found))
        .orElse("");
  }
}
