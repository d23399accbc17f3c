package dev.hitless.agent.core;

import dev.hitless.wire.agent.Order;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** One stream's orders that wait for their turn. */
final class OrderQueue {
  static final int MAX_ORDERS = 1 << 17;
  private static final long MAX_BYTES = 256L << 20;

  private final long stream;
  private final Deque<Order> orders = new ArrayDeque<>();
  private long bytes;
  private int urgent;
  private boolean greeted;
  private boolean toldOfDrift;
  private boolean hadSurvey;
  private boolean ended;

  OrderQueue(long stream) {
    this.stream = stream;
  }

  long stream() {
    return stream;
  }

  /** False if that leaves more waiting than is allowed. */
  boolean add(List<Order> more) {
    hadSurvey = hadSurvey || more.stream().anyMatch(Order::hasSurvey);
    for (Order order : more) {
      orders.addLast(order);
      count(order, 1);
    }
    return orders.size() <= MAX_ORDERS && bytes <= MAX_BYTES;
  }

  long bytes() {
    return bytes;
  }

  boolean isEmpty() {
    return orders.isEmpty();
  }

  /** Whether anything but repair waits here. What is ahead of it then goes first with it. */
  boolean isUrgent() {
    return urgent > 0 || !greeted;
  }

  Order peek() {
    return orders.getFirst();
  }

  Order take() {
    Order order = orders.removeFirst();
    count(order, -1);
    toldOfDrift &= !order.hasSurvey();
    return order;
  }

  void putBack(Order order) {
    orders.addFirst(order);
    count(order, 1);
  }

  private void count(Order order, int sign) {
    bytes += (long) sign * order.getSerializedSize();
    urgent += order.getWrite().getBackground() ? 0 : sign;
  }

  boolean isGreeted() {
    return greeted;
  }

  void greet() {
    greeted = true;
  }

  /** Whether its controller has heard of drift, and the survey that follows is still to come. */
  boolean isToldOfDrift() {
    return toldOfDrift;
  }

  void noteToldOfDrift() {
    toldOfDrift = true;
  }

  boolean hasHadSurvey() {
    return hadSurvey;
  }

  boolean isEnded() {
    return ended;
  }

  void end() {
    ended = true;
  }
}
