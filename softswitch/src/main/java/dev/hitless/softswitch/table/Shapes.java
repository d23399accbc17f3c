package dev.hitless.softswitch.table;

import dev.hitless.openflow.flow.Bits;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The distinct sets of masks in one table, so that entries share them and lookups can try each. */
final class Shapes {
  static final class Shape {
    final Bits masks;
    private int users;
    private int position;

    private Shape(Bits masks, int position) {
      this.masks = masks;
      this.position = position;
    }
  }

  private final Map<Bits, Shape> byMasks = new HashMap<>();
  private final List<Shape> inUse = new ArrayList<>();

  Shape acquire(Bits masks) {
    Shape shape = byMasks.get(masks);
    if (shape == null) {
      shape = new Shape(masks, inUse.size());
      byMasks.put(masks, shape);
      inUse.add(shape);
    }
    shape.users++;
    return shape;
  }

  void release(Shape shape) {
    if (--shape.users > 0) {
      return;
    }
    byMasks.remove(shape.masks);
    Shape last = inUse.removeLast();
    if (last != shape) {
      last.position = shape.position;
      inUse.set(last.position, last);
    }
  }

  List<Shape> inUse() {
    return inUse;
  }
}
