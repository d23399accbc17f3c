package dev.hitless.lab.command;

import dev.hitless.checker.verdict.Verdict;
import dev.hitless.lab.JsonFiles;
import dev.hitless.lab.LabException;
import dev.hitless.lab.Waiting;
import dev.hitless.lab.dataplane.Dataplane;
import dev.hitless.lab.deploy.Controllers;
import dev.hitless.lab.deploy.Disks;
import dev.hitless.lab.deploy.Health;
import dev.hitless.lab.deploy.Lab;
import dev.hitless.lab.deploy.Preparation;
import dev.hitless.lab.deploy.Teardown;
import dev.hitless.lab.drive.Run;
import dev.hitless.lab.fault.Equipment;
import dev.hitless.lab.fault.FaultLog;
import dev.hitless.lab.fault.Faults;
import dev.hitless.lab.fault.Injector;
import dev.hitless.lab.fault.Network;
import dev.hitless.lab.layout.LabDir;
import dev.hitless.lab.layout.LabFile;
import dev.hitless.lab.layout.Layout;
import dev.hitless.lab.layout.Site;
import dev.hitless.lab.process.Build;
import dev.hitless.lab.process.Folders;
import dev.hitless.lab.process.Supervisor;
import dev.hitless.lab.process.Supervisor.Lifetime;
import dev.hitless.lab.report.HtmlReport;
import dev.hitless.lab.report.Measurements;
import dev.hitless.lab.report.Minimums;
import dev.hitless.lab.report.Report;
import dev.hitless.lab.report.Reporter;
import dev.hitless.lab.report.TextReport;
import dev.hitless.lab.workload.Fault;
import dev.hitless.lab.workload.Traffic;
import dev.hitless.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "run",
    description = "Up, drive a workload with its faults, check the promises, down.",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    exitCodeListHeading = "Exit codes:%n",
    exitCodeList = {
      "0:Passed.",
      "1:Failed: the report says why.",
      "2:The run couldn't be made or observed."
    })
final class RunCommand extends LabStep {
  @Option(names = "--workload", required = true, paramLabel = "W", description = "Its folder.")
  private Path workloadDir;

  @Option(
      names = "--report",
      required = true,
      paramLabel = "FILE",
      description = "In JSON. A web page with plots is written beside it.")
  private Path reportFile;

  @Option(
      names = "--every-commit",
      paramLabel = "FILE",
      description = "Write a line of JSON for each commit, with its phases and attempts.")
  private @Nullable Path everyCommitFile;

  @Option(
      names = "--dir",
      paramLabel = "DIR",
      description = "The lab's folder, which is then kept. Default: beside the report.")
  private @Nullable Path root;

  @Mixin private ShapeOptions shape;
  @Mixin private SiteOptions sites;

  @Option(
      names = "--probe-rate",
      paramLabel = "N",
      description = "Per second. Default: what the switches can carry.")
  private @Nullable Integer probeRate;

  @Option(names = "--warm-up-s", paramLabel = "S", description = "Default: 10.")
  private int warmUpSeconds = 10;

  @Option(
      names = "--give-up-at",
      paramLabel = "N",
      description = "Send no more commits once so many are unanswered.")
  private int mostUnanswered = Integer.MAX_VALUE;

  @Option(names = "--min-commits", paramLabel = "N", description = "Fail if fewer commit.")
  private long minCommits;

  @Option(names = "--min-probes", paramLabel = "N", description = "Fail if fewer are judged.")
  private long minProbes;

  @Option(names = "--min-faults", paramLabel = "N", description = "Fail if fewer happen.")
  private long minFaults;

  @Option(
      names = "--upgrade-to",
      paramLabel = "PATH",
      description = "The class path that upgrades go to. Repeat it for a second upgrade.")
  private List<String> upgrades = new ArrayList<>();

  @Option(
      names = "--attach",
      paramLabel = "LAB.JSON",
      description = "Drive a lab that is already up, and leave it so. No fault is injected.")
  private @Nullable Path attach;

  @Option(
      names = "--declared-faults",
      paramLabel = "FILE",
      description = "With --attach: the faults that are injected from outside.")
  private @Nullable Path declaredFaults;

  @Option(
      names = "--countdown-s",
      paramLabel = "S",
      description = "Say this long ahead when the clock starts, for scripts/lab-host follow.")
  private int countdownSeconds;

  @Option(names = "--stay-up", description = "Leave the lab running afterwards, as lab up does.")
  private boolean stayUp;

  @Mixin private JvmOptions jvm;

  private record Driven(LabFile lab, Measurements measurements) {}

  @Override
  boolean perform() {
    Traffic traffic = Traffic.of(Workload.in(workloadDir));
    if (attach != null) {
      var dir = new LabDir(attach.toAbsolutePath().resolveSibling("."));
      return judge(dir, driveAttached(dir, LabFile.read(attach).foundIn(dir), traffic));
    }
    var dir = new LabDir(root == null ? besideReport(".lab") : root);
    boolean passed = judge(dir, driveOwn(dir, traffic));
    if (root == null && !stayUp) {
      Folders.delete(passed ? dir.root() : dir.state());
    }
    if (stayUp) {
      UpCommand.welcome(dir);
    }
    return passed;
  }

  private Driven driveOwn(LabDir dir, Traffic traffic) {
    Workload workload = traffic.workload();
    List<Workload.Scheduled> schedule = workload.faults();

    Layout layout =
        shape.shape(workload).onThisMachine(dir, workload.fabric()).spreadOver(sites.geography());
    Preparation.prepare(dir, layout, workload);
    Site site =
        jvm.site(dir, layout, workload.fabric(), stayUp ? Lifetime.DETACHED : Lifetime.BOUND);
    List<Build> builds = upgrades.stream().map(path -> JvmOptions.build(path, site)).toList();
    List<Fault> planned = schedule.stream().map(Workload.Scheduled::fault).toList();
    try (var network = new Network(site, planned);
        var teardown = new Teardown(site)) {
      if (stayUp && network.carriesTraffic()) {
        throw new LabException(
            "this lab can't stay up: its faults need relays, which end with this command");
      }
      Lab lab = Lab.at(site, network);
      lab.controllers().use(Disks.neededBy(planned));
      LabFile file = lab.start();
      file.write(dir.labFile());
      var faults = new Injector(lab, network, schedule, builds, new FaultLog());
      Driven driven = drive(file, dir, site.supervisor(), traffic, faults);
      if (stayUp) {
        lab.describe().write(dir.labFile());
        boolean oldDisks = planned.stream().anyMatch(Equipment::needsOldDisk);
        new Equipment(site.jvm(), Disks.neededBy(planned), false, oldDisks).write(dir);
        teardown.cancel();
      }
      return driven;
    }
  }

  private Driven driveAttached(LabDir dir, LabFile lab, Traffic traffic) {
    if (declaredFaults == null && !traffic.workload().faults().isEmpty()) {
      throw new LabException(
          "this workload has faults, and none is injected into a lab that is attached to."
              + " Inject them yourself, and write them down in --declared-faults");
    }
    var health = new Health(Path.of(lab.ca()));
    Waiting.require(
        Controllers.READY_LIMIT,
        () -> lab.controllers().stream().anyMatch(one -> health.founds(one.url(), lab.token())),
        () -> "no controller has founded the cluster. Is each host's share started?");
    var faults = new Faults.Declared(Optional.ofNullable(declaredFaults), traffic.workload());
    return drive(lab, dir, new Supervisor(dir.root(), Lifetime.DETACHED), traffic, faults);
  }

  private Driven drive(LabFile lab, LabDir dir, Supervisor own, Traffic traffic, Faults faults) {
    int rate =
        probeRate != null
            ? probeRate
            : Dataplane.named(lab.dataplane()).probeRate(lab.switches().size());
    Duration warmUp = Duration.ofSeconds(warmUpSeconds);
    var setup =
        new Run.Setup(
            lab,
            dir,
            own,
            traffic,
            faults,
            rate,
            warmUp,
            Duration.ofSeconds(countdownSeconds),
            mostUnanswered,
            jvm.remembered());
    return new Driven(lab, Run.drive(setup));
  }

  private boolean judge(LabDir dir, Driven driven) {
    try {
      Verdict verdict = CheckCommand.check(dir.history());
      var reporter = new Reporter(driven.measurements(), verdict, driven.lab());
      Report report = reporter.report(workloadDir, new Minimums(minCommits, minProbes, minFaults));
      JsonFiles.write(reportFile, report);
      if (everyCommitFile != null) {
        JsonFiles.writeLines(everyCommitFile, reporter.everyCommit(report).toList());
      }
      Files.writeString(
          besideReport(".html"), new HtmlReport(report, driven.measurements().commits()).page());
      System.out.println(TextReport.of(report));
      if (!report.passed()) {
        System.out.println("The history and the logs are in " + dir.root());
      }
      if (!report.unobserved().isEmpty()) {
        throw new LabException(
            "this run has no verdict: " + String.join("; ", report.unobserved()));
      }
      return report.passed();
    } catch (IOException e) {
      throw new LabException("can't finish the report", e);
    }
  }

  private Path besideReport(String suffix) {
    return Path.of(reportFile.toString().replaceFirst("\\.json$", "") + suffix);
  }
}
