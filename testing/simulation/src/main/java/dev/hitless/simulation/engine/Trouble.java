package dev.hitless.simulation.engine;

/** A passing condition, such as a pause or a cut. Overlapping spells merge. */
public final class Trouble {
  private final Engine engine;
  private long untilMicros;

  public Trouble(Engine engine) {
    this.engine = engine;
  }

  public void lastFor(long micros) {
    untilMicros = Math.max(untilMicros, engine.nowMicros() + micros);
  }

  public long remainingMicros() {
    return Math.max(0, untilMicros - engine.nowMicros());
  }

  public boolean isOn() {
    return engine.nowMicros() < untilMicros;
  }
}
