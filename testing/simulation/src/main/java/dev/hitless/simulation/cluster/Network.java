package dev.hitless.simulation.cluster;

import static dev.hitless.simulation.engine.Engine.MILLISECOND;
import static dev.hitless.simulation.engine.Engine.SECOND;

import dev.hitless.simulation.engine.Engine;
import dev.hitless.simulation.engine.Trouble;
import dev.hitless.simulation.scenario.Scenario.Weather;
import java.util.HashMap;
import java.util.Map;

/** The control network, whose every direction can be cut by itself. */
public final class Network {
  private record Way(Host from, Host to) {}

  private final Map<Way, Trouble> cuts = new HashMap<>();
  private final Map<Way, Trouble> peerPortCuts = new HashMap<>();
  private final Engine engine;
  private Weather weather = Weather.FAIR;

  Network(Engine engine) {
    this.engine = engine;
  }

  public void setWeather(Weather weather) {
    this.weather = weather;
  }

  public Trouble cut(Host from, Host to) {
    return cuts.computeIfAbsent(new Way(from, to), _ -> new Trouble(engine));
  }

  /** Only what one controller sends to the other's peer port is lost, and the log is unharmed. */
  public Trouble peerPortCut(Host from, Host to) {
    return peerPortCuts.computeIfAbsent(new Way(from, to), _ -> new Trouble(engine));
  }

  boolean reachesPeerPort(Host from, Host to) {
    return !cut(from, to).isOn() && !peerPortCut(from, to).isOn();
  }

  boolean carries(Host from, Host to) {
    return !to.paused().isOn() && !cut(from, to).isOn();
  }

  long latencyMicros(Host from, Host to) {
    boolean slow = from.slow().isOn() || to.slow().isOn();
    return latencyMicros() + (slow ? engine.networkDice().spread(20 * MILLISECOND, SECOND) : 0);
  }

  public long latencyMicros() {
    return hiccups()
        ? engine.networkDice().spread(10 * MILLISECOND, SECOND)
        : engine.networkDice().between(50, (int) weather.latencyMicros());
  }

  boolean hiccups() {
    return engine.networkDice().percent(weather.hiccupPercent());
  }

  /** How many copies of a message arrive, where it may be lost or repeated. */
  public int copies() {
    int roll = engine.networkDice().between(0, 99);
    return roll < weather.lossPercent() ? 0 : roll < 2 * weather.lossPercent() ? 2 : 1;
  }
}
