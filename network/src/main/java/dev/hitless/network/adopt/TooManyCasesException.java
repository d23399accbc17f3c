package dev.hitless.network.adopt;

/** Following a tenant's packets would take more time or memory than it is given. */
public final class TooManyCasesException extends RuntimeException {
  private static final long serialVersionUID = 1;

  TooManyCasesException() {
    super("the flows divide its packets into too many cases to follow", null, false, false);
  }
}
