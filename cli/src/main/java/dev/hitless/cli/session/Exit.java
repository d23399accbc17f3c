package dev.hitless.cli.session;

/** The exit codes. Scripts rely on them. */
public enum Exit {
  OK(0, "Done. A commit is committed."),
  NOT_SENT(1, "Nothing was sent: a bad file, or no controller answers."),
  USAGE(2, "The command line is wrong."),
  REFUSED(3, "Refused, denied or not found. Nothing has changed."),
  UNKNOWN(4, "The outcome is unknown. Ask again with the same --request-id."),
  DROPPED(5, "The packet of a trace or probe was not delivered."),
  PARTLY_DONE(
      6,
      "Partly done: only some commits were made or cancelled, or an upgrade or a drain has stopped."),
  NOT_PRINTED(7, "Done, but the output could not be written in full."),
  DIFFERS(8, "With plan --exit-code: a tenant differs from its file.");

  private final int code;
  private final String meaning;

  Exit(int code, String meaning) {
    this.code = code;
    this.meaning = meaning;
  }

  public int code() {
    return code;
  }

  public String meaning() {
    return meaning;
  }
}
