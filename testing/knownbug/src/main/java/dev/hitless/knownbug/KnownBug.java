package dev.hitless.knownbug;

/**
 * Marks an assertion of the right behaviour as expected to fail, because of a bug in the known
 * issues. The set-up stays outside the mark, so that its failure fails the test. Taking the mark
 * off leaves the test of the fix.
 *
 * <p>Only an {@link AssertionError} whose message contains the {@code symptom} counts as the bug.
 * Whatever else the assertion throws fails the test.
 */
public final class KnownBug {
  /** Holds once the bug is fixed. */
  @FunctionalInterface
  public interface Assertion<E extends Exception> {
    void check() throws E;
  }

  private KnownBug() {}

  /** For a test that shows its bug in every run. It fails once the bug is gone. */
  public static <E extends Exception> void shows(String id, String symptom, Assertion<E> right)
      throws E {
    if (!showed(id, symptom, right)) {
      throw new AssertionError(
          ("Known bug %s is gone from this test. Take its KnownBug mark off, keep the assertion,"
                  + " and update docs/known-issues.md.")
              .formatted(id));
    }
  }

  /** For a test that depends on timing. A run in which the bug doesn't show only says so. */
  public static <E extends Exception> void mayShow(String id, String symptom, Assertion<E> right)
      throws E {
    if (!showed(id, symptom, right)) {
      System.out.printf(
          "Known bug %s did not show in this run. If it is fixed, take its mark off.%n", id);
    }
  }

  private static <E extends Exception> boolean showed(String id, String symptom, Assertion<E> right)
      throws E {
    try {
      right.check();
      return false;
    } catch (AssertionError failure) {
      String message = String.valueOf(failure.getMessage());
      if (!message.contains(symptom)) {
        throw failure;
      }
      System.out.printf("Known bug %s showed, as expected: %s%n", id, message.strip());
      return true;
    }
  }
}
