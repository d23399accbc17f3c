package dev.hitless.cli.change;

import com.google.protobuf.Struct;
import dev.hitless.cli.session.OperatorCommand;
import dev.hitless.network.source.Section;
import dev.hitless.protocol.Edits;
import dev.hitless.wire.api.CommitRequest;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Sets and removes the items of one section of a tenant's network file. */
abstract class ItemCommand extends OperatorCommand {
  /** Which item of which tenant. */
  static final class Item {
    @Parameters(index = "0", paramLabel = "TENANT")
    private String tenant;

    @Parameters(index = "1", paramLabel = "NAME")
    private String name;
  }

  /** An item's keys, of which those that are not given are left out. */
  static final class Keys {
    final Map<String, Object> given = new LinkedHashMap<>();

    Keys with(String key, @Nullable Object value) {
      if (value != null) {
        given.put(key, value);
      }
      return this;
    }
  }

  private final Section section;

  ItemCommand(Section section) {
    this.section = section;
  }

  @Command(description = "Remove it from the tenant's network file, if it is there.")
  final void remove(@Mixin Item item, @Mixin CommitOptions options) {
    commit(item, Edits.removing(section.key(), item.name), options);
  }

  final void commitSetting(Item item, Object value, CommitOptions options) {
    commit(item, Edits.setting(section.key(), item.name, value), options);
  }

  private void commit(Item item, Struct edit, CommitOptions options) {
    Submission.commit(
        this,
        options,
        CommitRequest.newBuilder().setTenant(item.tenant).setEdit(edit),
        _ -> Optional.empty());
  }
}
