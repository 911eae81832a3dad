package dev.keymine.rpc.codec;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Failure;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.FlowTag;
import dev.keymine.rpc.Request;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.Arrays;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one type of request and its reply. A request starts with its class name and a fingerprint
 * of both types, so that nodes of different builds refuse each other's requests and never misread
 * them.
 */
public final class RequestCodec {
  private static final ClassValue<RequestCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected RequestCodec computeValue(Class<?> type) {
          return new RequestCodec(type);
        }
      };

  private static final ValueCodec FAILURE_CODEC = new CodecBuilder().buildCodec(Failure.class);

  private final Class<?> type;
  private final ValueCodec requestCodec;
  private final ValueCodec replyCodec;
  private final int fingerprint;
  private final @Nullable Method tagAccessor;

  private RequestCodec(Class<?> type) {
    this.type = type;
    CodecBuilder builder = new CodecBuilder();
    requestCodec = builder.buildCodec(type);
    replyCodec =
        builder.buildCodec(
            Objects.requireNonNull(findReplyType(type), type + " declares no reply type"));
    fingerprint = builder.getFingerprint();
    tagAccessor = findTagAccessor(type);
  }

  /** Returns the codec of a request record, or throws if a component's type is unsupported. */
  public static RequestCodec forType(Class<?> requestType) {
    return CODECS.get(requestType);
  }

  /** Returns the flow id of a request with a {@link FlowTag}, and otherwise its type's name. */
  public String getFlowId(Request<?> request) {
    FlowTag tag = findTag(request);
    return tag == null ? type.getName() : tag.getFlowId();
  }

  public @Nullable FlowTag findTag(Request<?> request) {
    try {
      return tagAccessor == null ? null : (FlowTag) tagAccessor.invoke(request);
    } catch (ReflectiveOperationException e) {
      throw KeymineException.from(e);
    }
  }

  public EncodedMessage encodeRequest(Request<?> request) {
    MessageWriter writer = new MessageWriter();
    writer.writeString(type.getName());
    writer.writeInt(fingerprint);
    requestCodec.writeValue(writer, request);
    return writer.buildMessage();
  }

  /** Decodes a request whose type is one of {@code allowedTypes}. */
  public static Request<?> decodeRequest(EncodedMessage message, Set<Class<?>> allowedTypes) {
    try {
      MessageReader reader = new MessageReader(message);
      RequestCodec codec = forType(findType(reader.readString(), allowedTypes));
      if (reader.getBody().getInt() != codec.fingerprint) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "The sender defines %s differently; run one version of Keymine on all nodes"
                .formatted(codec.type.getName()));
      }
      Request<?> request = (Request<?>) codec.requestCodec.readValue(reader);
      reader.checkExhausted();
      return request;
    } catch (RuntimeException e) {
      throw classifyFailure(e);
    }
  }

  public EncodedMessage encodeReply(@Nullable Object reply) {
    MessageWriter writer = new MessageWriter();
    writer.writeBoolean(true);
    replyCodec.writeNullable(writer, reply);
    return writer.buildMessage();
  }

  public static EncodedMessage encodeFailure(KeymineException failure) {
    MessageWriter writer = new MessageWriter();
    writer.writeBoolean(false);
    writer.writeString(failure.getCode().name());
    writer.writeString(String.valueOf(failure.getMessage()));
    // A node of another build reads only the code and the message of a refusal.
    if (!failure.getFailure().equals(Failure.ofCode(failure.getCode()))) {
      FAILURE_CODEC.writeValue(writer, failure.getFailure());
    }
    return writer.buildMessage();
  }

  /** Returns the reply, or throws the failure that {@code message} holds. */
  public @Nullable Object decodeReply(EncodedMessage message) {
    try {
      MessageReader reader = new MessageReader(message);
      if (!reader.readBoolean()) {
        Failure failure = Failure.ofCode(ErrorCode.valueOf(reader.readString()));
        String text = reader.readString();
        throw new KeymineException(
            reader.getBody().hasRemaining() ? (Failure) FAILURE_CODEC.readValue(reader) : failure,
            text,
            null);
      }
      Object reply = replyCodec.readNullable(reader);
      reader.checkExhausted();
      return reply;
    } catch (RuntimeException e) {
      throw classifyFailure(e);
    }
  }

  private static KeymineException classifyFailure(RuntimeException failure) {
    return failure instanceof KeymineException known
        ? known
        : new KeymineException(
            ErrorCode.INVALID_ARGUMENT, "Malformed message: " + failure, failure);
  }

  private static Class<?> findType(String name, Set<Class<?>> allowedTypes) {
    for (Class<?> type : allowedTypes) {
      if (type.getName().equals(name)) {
        return type;
      }
    }
    throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "No handler for request type " + name);
  }

  /** Returns the argument of {@code Request}, which {@code type} may implement indirectly. */
  private static @Nullable Type findReplyType(Type type) {
    if (type instanceof ParameterizedType parameterized) {
      Class<?> rawType = (Class<?>) parameterized.getRawType();
      Type replyType =
          rawType == Request.class ? rawType.getTypeParameters()[0] : findReplyType(rawType);
      int index = Arrays.<Type>asList(rawType.getTypeParameters()).indexOf(replyType);
      return index >= 0 ? parameterized.getActualTypeArguments()[index] : replyType;
    }
    for (Type supertype : ((Class<?>) type).getGenericInterfaces()) {
      Type replyType = findReplyType(supertype);
      if (replyType != null) {
        return replyType;
      }
    }
    return null;
  }

  private static @Nullable Method findTagAccessor(Class<?> type) {
    for (RecordComponent component : type.getRecordComponents()) {
      if (FlowTag.class.isAssignableFrom(component.getType())) {
        component.getAccessor().setAccessible(true);
        return component.getAccessor();
      }
    }
    return null;
  }
}
