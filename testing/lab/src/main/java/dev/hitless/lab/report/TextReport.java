package dev.hitless.lab.report;

import java.util.List;

/** The gist of a report, for a terminal. */
public final class TextReport {
  private TextReport() {}

  public static String of(Report report) {
    var text = new StringBuilder("\n");
    report.findings().forEach(finding -> text.append(finding).append("\n\n"));
    append(text, Tables.latency(report));
    if (report.commitsByClass().values().stream().anyMatch(counts -> counts.refused() > 0)) {
      append(text, Tables.refusals(report));
    }
    if (report.perSecond().values().stream().anyMatch(rate -> rate.done() < 0.9 * rate.offered())) {
      append(text, Tables.throughput(report));
    }
    if (!report.faults().isEmpty()) {
      append(text, Tables.bystanders(report));
      append(text, Tables.faults(report));
    }
    if (!report.slowest().isEmpty()) {
      text.append("The slowest commits, and where their milliseconds went\n");
      Tables.slowest(report).forEach(line -> text.append("  ").append(line).append('\n'));
      text.append('\n');
    }
    return text.append(String.join("\n", Tables.sentences(report))).toString();
  }

  private static void append(StringBuilder text, List<List<String>> rows) {
    for (List<String> row : rows) {
      for (int column = 0; column < row.size(); column++) {
        String cell = row.get(column);
        String padding = " ".repeat(width(rows, column) - cell.length());
        text.append(column == 0 ? cell + padding : "  " + padding + cell);
      }
      text.append('\n');
    }
    text.append('\n');
  }

  private static int width(List<List<String>> rows, int column) {
    return rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0);
  }
}
