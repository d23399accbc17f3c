package dev.hitless.agent.core.ports;

import dev.hitless.policy.Attachment;
import dev.hitless.wire.agent.Mark;
import dev.hitless.wire.agent.Tenure;
import java.util.Comparator;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How long a port has had its present or last interface, in the ledger's order of records. A {@link
 * Tenure} that began since then was made for that interface, or for the one that follows it. The
 * note reads {@code EPOCH.POSITION[,untagged][,VLAN=EPOCH.POSITION]...}.
 *
 * @param servedUntagged whether it has had an untagged attachment on that interface
 * @param heard by VLAN, the beginning of the last missed tenure that the switch has been told of
 */
record PortPast(Moment since, boolean servedUntagged, SortedMap<Integer, Moment> heard) {
  private static final String UNTAGGED = ",untagged";
  private static final String MOMENT = "([0-9]{1,18})\\.([0-9]{1,18})";
  private static final Pattern SINCE = Pattern.compile(MOMENT);
  private static final Pattern HEARD = Pattern.compile(",([0-9]{1,4})=" + MOMENT);

  /** A place in the ledger's order, which holds across restores since they raise the epoch. */
  record Moment(long epoch, long position) {
    private static final Comparator<Moment> ORDER =
        Comparator.comparingLong(Moment::epoch).thenComparingLong(Moment::position);

    static Moment of(Tenure tenure) {
      return new Moment(tenure.getEpoch(), tenure.getPosition());
    }

    boolean isBefore(Moment other) {
      return ORDER.compare(this, other) < 0;
    }

    @Override
    public String toString() {
      return epoch + "." + position;
    }
  }

  static PortPast beginningAt(Mark now) {
    return new PortPast(new Moment(now.getEpoch(), now.getPosition()), false, new TreeMap<>());
  }

  /** A port without a note has had no other interface since the ledger began to note tenures. */
  static PortPast parse(String note) {
    Matcher first = SINCE.matcher(note);
    var heard = new TreeMap<Integer, Moment>();
    for (Matcher each = HEARD.matcher(note); each.find(); ) {
      heard.put(Integer.valueOf(each.group(1)), momentIn(each, 2));
    }
    return new PortPast(
        first.lookingAt() ? momentIn(first, 1) : new Moment(0, 0), note.contains(UNTAGGED), heard);
  }

  private static Moment momentIn(Matcher found, int group) {
    return new Moment(Long.parseLong(found.group(group)), Long.parseLong(found.group(group + 1)));
  }

  String note() {
    var note = new StringBuilder(since.toString()).append(servedUntagged ? UNTAGGED : "");
    heard.forEach((vlan, began) -> note.append(',').append(vlan).append('=').append(began));
    return note.toString();
  }

  PortPast serving(boolean untagged) {
    return new PortPast(since, servedUntagged || untagged, heard);
  }

  /** Whether the port has had no other interface since that began. */
  boolean spans(Tenure tenure) {
    return !Moment.of(tenure).isBefore(since);
  }

  /** Whether it began after the port got its interface, and the switch has yet to act on that. */
  boolean hasMissed(Tenure tenure) {
    return heard
        .getOrDefault(Attachment.vlanOf(tenure.getPlace()), since)
        .isBefore(Moment.of(tenure));
  }

  PortPast hearing(Tenure tenure) {
    var all = new TreeMap<>(heard);
    all.put(Attachment.vlanOf(tenure.getPlace()), Moment.of(tenure));
    return new PortPast(since, servedUntagged, all);
  }
}
