package dev.hitless.lab.generate;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.util.JsonFormat;
import dev.hitless.lab.LabException;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.Fabric;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Port;
import dev.hitless.policy.SwitchId;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import dev.hitless.wire.api.Difference;
import java.io.IOException;

/** Works out the rules that the controllers must make of a file, by which the checker judges. */
record FileCompiler(Fabric fabric) {
  static FileCompiler of(Clos clos) {
    var fabric = new Fabric.Builder();
    clos.switches().forEach(node -> fabric.add(new SwitchId(node.id()), 1_000, false));
    clos.links()
        .forEach(
            link ->
                fabric.link(
                    new Port(new SwitchId(link.a().switchId()), link.a().number()),
                    new Port(new SwitchId(link.b().switchId()), link.b().number()),
                    false));
    return new FileCompiler(fabric.build());
  }

  Change compile(String file) {
    return Compiler.compile(NetworkReader.read("generated", file), fabric, Policy.NONE);
  }

  /** That change as a workload's line. */
  static ObjectNode lineOf(String tenant, Change change) {
    Difference.Builder difference = PolicyWriter.difference(change);
    var line = CommitRequest.newBuilder().setTenant(tenant).setReplace(change.replace());
    line.setPut(difference.getPut());
    if (!change.replace()) {
      line.setDelete(difference.getDelete());
    }
    try {
      return (ObjectNode) LineWriter.MAPPER.readTree(JsonFormat.printer().print(line));
    } catch (IOException e) {
      throw new LabException("can't write a change of " + tenant, e);
    }
  }
}
