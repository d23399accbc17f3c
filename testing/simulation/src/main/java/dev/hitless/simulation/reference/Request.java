package dev.hitless.simulation.reference;

import dev.hitless.wire.peer.Call;
import java.util.Optional;
import java.util.function.UnaryOperator;

/**
 * A commit as it was submitted. A rollback or a malformed one has no amendment to speak of.
 *
 * @param edit what it makes of the tenant's file, in place of an amendment
 */
public record Request(Call call, Amendment amendment, Optional<UnaryOperator<MachineFile>> edit) {
  public Request(Call call, Amendment amendment) {
    this(call, amendment, Optional.empty());
  }
}
