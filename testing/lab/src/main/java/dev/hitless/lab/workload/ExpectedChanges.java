package dev.hitless.lab.workload;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.lab.LabException;
import dev.hitless.network.apply.CompiledPolicies;
import dev.hitless.network.apply.TenantState;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.compile.ForgedErrors;
import dev.hitless.network.source.NetworkException;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.FabricSpecs;
import dev.hitless.protocol.PolicyReader;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.FabricSpec;
import java.util.Set;

/**
 * What a workload's commits must come to in this build. Beside a network file stand the rules that
 * the generating release compiled it to, and a later release may compile it to others.
 */
public final class ExpectedChanges {
  private final Fabric fabric;

  public ExpectedChanges(Workload workload) {
    try {
      fabric = FabricSpecs.read(parse(workload.fabricText(), FabricSpec.newBuilder()).build());
    } catch (InvalidProtocolBufferException e) {
      throw new LabException("can't read fabric.json", e);
    }
  }

  /** The line itself, unless its rules are those that some release makes of its network file. */
  public String of(String line) {
    if (!line.contains("\"network\"")) {
      return line.contains("\"edit\"") ? ofEdit(line) : line;
    }
    try {
      CommitRequest.Builder commit = parse(line, CommitRequest.newBuilder());
      String file = commit.getNetwork();
      Policy stated = PolicyReader.whole(commit.getPut());
      if (!commit.getReplace()
          || !CompiledPolicies.comeFrom(file, stated, TenantState.NEW, fabric, Set.of())) {
        return line;
      }
      Change compiled = Compiler.compile(NetworkReader.read("network", file), fabric, Policy.NONE);
      return JsonFormat.printer().print(commit.setPut(PolicyWriter.difference(compiled).getPut()));
    } catch (InvalidProtocolBufferException | InvalidPolicyException | NetworkException _) {
      // A workload may have commits that are meant to be refused.
      return line;
    }
  }

  /** Beside an edit stands no file, but what later releases add follows from the rules. */
  private static String ofEdit(String line) {
    try {
      CommitRequest.Builder commit = parse(line, CommitRequest.newBuilder());
      Policy stated = PolicyReader.whole(commit.getPut());
      if (!commit.getReplace() || ForgedErrors.areIn(stated)) {
        return line;
      }
      var added = new Change.Builder();
      for (SwitchId edge : stated.edges()) {
        ForgedErrors.of(stated.sliceOn(edge)).forEach(rule -> added.put(edge, rule));
      }
      Change whole = Policy.NONE.differenceTo(stated.after(added.build(false), stated.version()));
      return JsonFormat.printer().print(commit.setPut(PolicyWriter.difference(whole).getPut()));
    } catch (InvalidProtocolBufferException | InvalidPolicyException _) {
      return line;
    }
  }

  private static <B extends Message.Builder> B parse(String json, B builder)
      throws InvalidProtocolBufferException {
    JsonFormat.parser().ignoringUnknownFields().merge(json, builder);
    return builder;
  }
}
