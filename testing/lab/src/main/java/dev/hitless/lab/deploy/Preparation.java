package dev.hitless.lab.deploy;

import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.LabException;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.process.Supervisor.Lifetime;
import dev.hitless.lab.workload.Workload;
import dev.hitless.trust.Authority;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Fills a lab's folder with all that its processes need, and starts none of them. */
public final class Preparation {
  private Preparation() {}

  public static void prepare(LabDir dir, Layout layout, Workload workload) {
    requireDown(dir);
    dir.clear();
    JsonFiles.write(dir.layoutFile(), layout);
    try {
      Files.createDirectories(dir.fabricFile().getParent());
      Files.writeString(dir.fabricFile(), workload.fabricText());
      Files.createDirectories(dir.witnesses());
    } catch (IOException e) {
      throw new LabException("can't write in " + dir.root(), e);
    }
    Authority authority = Authority.in(dir.certificates());
    boolean areSeveral = layout.controllers().size() > 1;
    layout
        .controllers()
        .forEach(one -> authority.issueController(one.name(), List.of(one.host()), areSeveral));
    layout.hubs().forEach(hub -> authority.issueHub(hub.name(), hub.hall()));
    authority.issueAgents(layout.switchIds());
    Folders.copy(Authority.certificateFile(dir.certificates()), dir.ca());
  }

  public static void requireDown(LabDir dir) {
    if (!new Supervisor(dir.root(), Lifetime.DETACHED).running().isEmpty()) {
      throw new LabException(
          "a lab is running in %s. Stop it first: hitless lab down --dir %s"
              .formatted(dir.root(), dir.root()));
    }
  }
}
