package dev.hitless.client;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.api.AnnotationsProto;
import com.google.protobuf.MessageLite;
import dev.hitless.wire.api.OperatorGrpc;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoMethodDescriptorSupplier;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RetrySafetyTest {
  /** Their empty requests change nothing. */
  private static final Set<String> HARMLESS = Set.of("Floor", "ForceStart", "FinishRestore");

  @Test
  void onlyWhatHttpGetsIsTakenForARead() {
    for (MethodDescriptor<?, ?> method : OperatorGrpc.getServiceDescriptor().getMethods()) {
      var schema =
          ((ProtoMethodDescriptorSupplier) requireNonNull(method.getSchemaDescriptor()))
              .getMethodDescriptor();
      var marshaller = (MethodDescriptor.PrototypeMarshaller<?>) method.getRequestMarshaller();
      var request = (MessageLite) requireNonNull(marshaller.getMessagePrototype());

      assertThat(RetrySafety.of(method, request) == RetrySafety.NONE)
          .as(schema.getName())
          .isEqualTo(
              schema.getOptions().getExtension(AnnotationsProto.http).hasGet()
                  || HARMLESS.contains(schema.getName()));
    }
  }
}
