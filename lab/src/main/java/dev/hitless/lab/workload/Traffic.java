package dev.hitless.lab.workload;

import java.util.List;

/** A workload's commits and probes, read before anything starts, so that a mistake shows early. */
public record Traffic(Workload workload, List<CommitLine> commits, List<ProbeLine> probes) {
  public static Traffic of(Workload workload) {
    return new Traffic(workload, workload.commits(), workload.probes());
  }
}
