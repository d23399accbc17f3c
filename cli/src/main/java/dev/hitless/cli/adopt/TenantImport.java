package dev.hitless.cli.adopt;

import dev.hitless.cli.output.Json;
import dev.hitless.cli.output.Phrases;
import dev.hitless.cli.session.CommandFailure;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.cli.session.TextFiles;
import dev.hitless.network.adopt.Finding;
import dev.hitless.network.adopt.ImportedTenant;
import dev.hitless.network.adopt.OldFabric;
import dev.hitless.network.adopt.TooManyCasesException;
import dev.hitless.network.compile.Compiler;
import dev.hitless.network.source.Network;
import dev.hitless.network.source.NetworkReader;
import dev.hitless.policy.Change;
import dev.hitless.policy.InvalidPolicyException;
import dev.hitless.policy.Policy;
import dev.hitless.policy.Version;
import dev.hitless.protocol.PolicyWriter;
import dev.hitless.wire.api.CommitRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Writes a change for each network file, with its endpoints and the old flows' verdicts. */
final class TenantImport {
  private record Source(Path file, String tenant, Policy attached) {}

  private final OperatorCommand command;
  private final OldFabric old;
  private final Set<Finding.Kind> accepted;
  private final Map<String, Change> imported = new ConcurrentHashMap<>();

  TenantImport(OperatorCommand command, OldFabric old, Set<Finding.Kind> accepted) {
    this.command = command;
    this.old = old;
    this.accepted = accepted;
  }

  /** Writes nothing until all files and dumps have been read. Returns the exit code. */
  int run(List<Path> named, Path folder) {
    List<Path> files = named.stream().flatMap(each -> filesAt(each).stream()).toList();
    List<Source> sources =
        new Batches(command.err(), "files read", files.size()).map(files, this::read);
    var firstFiles = new HashMap<String, Path>();
    for (Source each : sources) {
      Path other = firstFiles.putIfAbsent(each.tenant(), each.file());
      if (other != null) {
        throw CommandFailure.notSent(
            "%s and %s are both of the tenant %s".formatted(other, each.file(), each.tenant()));
      }
    }
    List<TenantReport> reports =
        new Batches(command.err(), "tenants imported", files.size()).map(sources, this::importOne);
    try {
      Files.createDirectories(folder);
    } catch (IOException e) {
      throw CommandFailure.notSent("can't make the folder " + folder + ": " + e);
    }
    new Batches(command.err(), "files written", imported.size())
        .map(imported.entrySet(), each -> write(each.getKey(), each.getValue(), folder));
    return TenantReport.print(command, reports, !imported.isEmpty());
  }

  private static List<Path> filesAt(Path path) {
    if (!Files.isDirectory(path)) {
      return List.of(path);
    }
    try (Stream<Path> all = Files.list(path)) {
      List<Path> files =
          all.filter(file -> file.getFileName().toString().matches("[^.].*\\.ya?ml"))
              .sorted()
              .toList();
      if (files.isEmpty()) {
        throw CommandFailure.notSent(path + " has no .yaml files");
      }
      return files;
    } catch (IOException e) {
      throw CommandFailure.notSent("can't read " + path + ": " + e);
    }
  }

  private Source read(Path file) {
    Network network = NetworkReader.read(file.toString(), TextFiles.read(file));
    Change compiled = Compiler.compile(network.belowLevel10(), old.fabric(), Policy.NONE);
    return new Source(file, network.tenant().value(), Policy.NONE.after(compiled, new Version(1)));
  }

  private TenantReport importOne(Source source) {
    Optional<String> fault = NamedInterfaces.faultOf(source.attached());
    if (fault.isPresent()) {
      return TenantReport.failed(source.tenant(), "it " + fault.get());
    }
    try {
      ImportedTenant result = ImportedTenant.of(old, source.attached());
      int rules = Policy.NONE.after(result.policy(), new Version(1)).ruleCount();
      TenantReport report =
          TenantReport.judged(
              source.tenant(),
              "imported as " + Phrases.count(rules, "rule"),
              result.findings(),
              accepted);
      if (report.isDone()) {
        imported.put(source.tenant(), result.policy());
      }
      return report;
    } catch (TooManyCasesException e) {
      return TenantReport.failed(source.tenant(), String.valueOf(e.getMessage()));
    } catch (InvalidPolicyException | SwitchShell.SwitchFailure e) {
      throw CommandFailure.notSent("%s (in importing %s)".formatted(e.getMessage(), source.file()));
    }
  }

  private static Path write(String tenant, Change policy, Path folder) {
    Path file = folder.resolve(tenant + ".json");
    TextFiles.write(
        file,
        Json.pretty(
            CommitRequest.newBuilder()
                .setTenant(tenant)
                .setReplace(true)
                .setPut(PolicyWriter.difference(policy).getPut())));
    return file;
  }
}
