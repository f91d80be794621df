package org.offpay.ledger.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fast path of {@link Cbor} for a plain record: one of integers, booleans, bytes, short ASCII
 * text, enums, arrays of longs, and other plain records and lists of these. Jackson spends most of
 * its time on such a record in setting up a parser or generator (journal/resident-state.md).
 *
 * <p>It writes exactly Jackson's bytes, and reads only what it writes. For anything else it returns
 * null, so Jackson alone defines the errors, and the reading of older and shorter records.
 */
final class PlainRecordCodec {
  private static final int UNSIGNED = 0x00;
  private static final int NEGATIVE = 0x20;
  private static final int BYTES = 0x40;
  private static final int TEXT = 0x60;
  private static final int ARRAY = 0x80;
  private static final int MAJOR_TYPE_MASK = 0xE0;
  private static final int ARRAY_START = 0x9F;
  private static final int FALSE = 0xF4;
  private static final int TRUE = 0xF5;
  private static final int NULL = 0xF6;
  private static final int ARRAY_END = 0xFF;

  /** A lower argument is in the header itself. This number + n precedes one of 2^n bytes. */
  private static final int FIRST_LENGTH_CODE = 24;

  private static final int LAST_LENGTH_CODE = 27;
  private static final int MAX_TEXT_LENGTH = 255;
  private static final int MAX_ASCII = 0x7F;

  private static final ClassValue<PlainRecordCodec> CODECS =
      new ClassValue<>() {
        @Override
        protected PlainRecordCodec computeValue(Class<?> type) {
          return new PlainRecordCodec(type);
        }
      };

  private enum Kind {
    LONG,
    INT,
    BOOLEAN,
    BYTES,
    TEXT,
    ENUM,
    RECORD,
    LONGS,
    LIST,
    OTHER
  }

  /** Ends the fast path. It has no stack trace, so throwing it is cheap. */
  private static final class NotPlainException extends Exception {
    private static final long serialVersionUID = 1;

    NotPlainException() {
      super(null, null, false, false);
    }
  }

  private final Kind kind;
  private final boolean isNullable;
  private final Map<String, Object> constantsByName;
  private final Method[] accessors;
  private final PlainRecordCodec[] components;
  private final @Nullable Constructor<?> constructor;

  private PlainRecordCodec(Class<?> type) {
    kind = selectKind(type);
    isNullable = !type.isPrimitive();
    constantsByName =
        Stream.of(kind == Kind.ENUM ? type.getEnumConstants() : new Object[0])
            .collect(Collectors.toMap(constant -> ((Enum<?>) constant).name(), value -> value));
    accessors =
        Stream.of(kind == Kind.RECORD ? type.getRecordComponents() : new RecordComponent[0])
            .map(RecordComponent::getAccessor)
            .toArray(Method[]::new);
    Method.setAccessible(accessors, true);
    Class<?>[] types = Stream.of(accessors).map(Method::getReturnType).toArray(Class<?>[]::new);
    components =
        Stream.of(accessors)
            .map(accessor -> findCodec(accessor.getGenericReturnType()))
            .toArray(PlainRecordCodec[]::new);
    constructor = kind == Kind.RECORD ? findConstructor(type, types) : null;
  }

  /** Creates the codec of a list, whose only component is that of its elements. */
  private PlainRecordCodec(PlainRecordCodec element) {
    kind = element.kind == Kind.OTHER ? Kind.OTHER : Kind.LIST;
    isNullable = true;
    constantsByName = Map.of();
    accessors = new Method[0];
    components = new PlainRecordCodec[] {element};
    constructor = null;
  }

  private static PlainRecordCodec findCodec(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return new PlainRecordCodec(findCodec(generic.getActualTypeArguments()[0]));
    }
    return CODECS.get(type instanceof Class<?> plain ? plain : Object.class);
  }

  static byte @Nullable [] tryEncode(Object value) {
    PlainRecordCodec codec = CODECS.get(value.getClass());
    if (codec.kind == Kind.OTHER) {
      return null;
    }
    Cursor output = new Cursor(new byte[codec.kind == Kind.RECORD ? 256 : 16], 0);
    try {
      codec.writeValue(value, output);
      return Arrays.copyOf(output.bytes, output.position);
    } catch (NotPlainException | ReflectiveOperationException e) {
      return null;
    }
  }

  static @Nullable Object tryDecode(byte[] bytes, int offset, Class<?> type) {
    PlainRecordCodec codec = CODECS.get(type);
    try {
      return codec.kind == Kind.OTHER ? null : codec.readValue(new Cursor(bytes, offset));
    } catch (NotPlainException | ReflectiveOperationException e) {
      return null;
    }
  }

  private void writeValue(@Nullable Object value, Cursor output)
      throws NotPlainException, ReflectiveOperationException {
    if (value == null) {
      output.writeByte(NULL);
      return;
    }
    switch (kind) {
      case LONG -> output.writeInteger((Long) value);
      case INT -> output.writeInteger((Integer) value);
      case BOOLEAN -> output.writeByte((Boolean) value ? TRUE : FALSE);
      case BYTES -> output.writeBytes((byte[]) value);
      case TEXT -> output.writeText((String) value);
      case ENUM -> output.writeText(((Enum<?>) value).name());
      case RECORD -> {
        output.writeByte(ARRAY_START);
        for (int index = 0; index < components.length; index++) {
          components[index].writeValue(accessors[index].invoke(value, (Object[]) null), output);
        }
        output.writeByte(ARRAY_END);
      }
      case LONGS -> {
        output.writeHeader(ARRAY, ((long[]) value).length);
        for (long element : (long[]) value) {
          output.writeInteger(element);
        }
      }
      case LIST -> {
        output.writeHeader(ARRAY, ((List<?>) value).size());
        for (Object element : (List<?>) value) {
          components[0].writeValue(element, output);
        }
      }
      case OTHER -> throw new NotPlainException();
    }
  }

  private @Nullable Object readValue(Cursor input)
      throws NotPlainException, ReflectiveOperationException {
    int header = input.readByte();
    if (header == NULL && isNullable) {
      return null;
    }
    return switch (kind) {
      case LONG -> Long.valueOf(input.readInteger(header));
      case INT -> {
        long value = input.readInteger(header);
        requirePlain(value == (int) value);
        yield Integer.valueOf((int) value);
      }
      case BOOLEAN -> {
        requirePlain(header == TRUE || header == FALSE);
        yield Boolean.valueOf(header == TRUE);
      }
      case BYTES -> input.readBytes(header, BYTES);
      case TEXT -> input.readText(header);
      case ENUM -> {
        Object constant = constantsByName.get(input.readText(header));
        requirePlain(constant != null);
        yield constant;
      }
      case RECORD -> readRecord(header, input);
      case LONGS -> {
        long[] elements = new long[input.readLength(header, ARRAY)];
        for (int index = 0; index < elements.length; index++) {
          elements[index] = input.readInteger(input.readByte());
        }
        yield elements;
      }
      case LIST -> {
        List<@Nullable Object> elements = new ArrayList<>();
        for (int count = input.readLength(header, ARRAY); count > 0; count--) {
          elements.add(components[0].readValue(input));
        }
        yield elements;
      }
      case OTHER -> throw new NotPlainException();
    };
  }

  private Object readRecord(int header, Cursor input)
      throws NotPlainException, ReflectiveOperationException {
    requirePlain(header == ARRAY_START);
    @Nullable Object[] values = new Object[components.length];
    for (int index = 0; index < values.length; index++) {
      values[index] = components[index].readValue(input);
    }
    if (input.readByte() != ARRAY_END || constructor == null) {
      throw new NotPlainException();
    }
    return constructor.newInstance(values);
  }

  private static Kind selectKind(Class<?> type) {
    if (type == long.class || type == Long.class) {
      return Kind.LONG;
    } else if (type == int.class || type == Integer.class) {
      return Kind.INT;
    } else if (type == boolean.class || type == Boolean.class) {
      return Kind.BOOLEAN;
    } else if (type == byte[].class) {
      return Kind.BYTES;
    } else if (type == long[].class) {
      return Kind.LONGS;
    } else if (type == String.class) {
      return Kind.TEXT;
    } else if (type.isEnum() && !hasJacksonAnnotation(type)) {
      return Kind.ENUM;
    }
    boolean isPlainRecord =
        type.isRecord()
            && !hasJacksonAnnotation(type)
            && Stream.of(type.getRecordComponents())
                .allMatch(
                    component ->
                        component.getType() != type
                            && findCodec(component.getGenericType()).kind != Kind.OTHER);
    return isPlainRecord ? Kind.RECORD : Kind.OTHER;
  }

  private static boolean hasJacksonAnnotation(Class<?> type) {
    return Stream.<AnnotatedElement[]>of(
            new AnnotatedElement[] {type},
            type.getDeclaredFields(),
            type.getDeclaredMethods(),
            type.getDeclaredConstructors())
        .flatMap(Stream::of)
        .flatMap(element -> Stream.of(element.getAnnotations()))
        .anyMatch(annotation -> annotation.annotationType().getName().startsWith("com.fasterxml."));
  }

  private static Constructor<?> findConstructor(Class<?> type, Class<?>[] componentTypes) {
    try {
      Constructor<?> canonical = type.getDeclaredConstructor(componentTypes);
      canonical.setAccessible(true);
      return canonical;
    } catch (NoSuchMethodException e) {
      throw new IllegalStateException("record " + type + " has no canonical constructor", e);
    }
  }

  private static void requirePlain(boolean isPlain) throws NotPlainException {
    if (!isPlain) {
      throw new NotPlainException();
    }
  }

  private static final class Cursor {
    byte[] bytes;
    int position;

    Cursor(byte[] bytes, int position) {
      this.bytes = bytes;
      this.position = position;
    }

    void writeByte(int value) {
      reserveBytes(1);
      bytes[position++] = (byte) value;
    }

    void writeInteger(long value) {
      writeHeader(value < 0 ? NEGATIVE : UNSIGNED, value < 0 ? ~value : value);
    }

    void writeBytes(byte[] value) {
      writeHeader(BYTES, value.length);
      reserveBytes(value.length);
      System.arraycopy(value, 0, bytes, position, value.length);
      position += value.length;
    }

    void writeText(String value) throws NotPlainException {
      requirePlain(value.length() <= MAX_TEXT_LENGTH);
      writeHeader(TEXT, value.length());
      reserveBytes(value.length());
      for (int index = 0; index < value.length(); index++) {
        requirePlain(value.charAt(index) <= MAX_ASCII);
        bytes[position++] = (byte) value.charAt(index);
      }
    }

    int readByte() throws NotPlainException {
      requirePlain(position < bytes.length);
      return Byte.toUnsignedInt(bytes[position++]);
    }

    long readInteger(int header) throws NotPlainException {
      return header < NEGATIVE ? readArgument(header, UNSIGNED) : ~readArgument(header, NEGATIVE);
    }

    /** Each element takes at least one byte, which bounds the length. */
    int readLength(int header, int majorType) throws NotPlainException {
      long length = readArgument(header, majorType);
      requirePlain(length <= bytes.length - position);
      return (int) length;
    }

    byte[] readBytes(int header, int majorType) throws NotPlainException {
      int length = readLength(header, majorType);
      position += length;
      return Arrays.copyOfRange(bytes, position - length, position);
    }

    String readText(int header) throws NotPlainException {
      byte[] text = readBytes(header, TEXT);
      requirePlain(text.length <= MAX_TEXT_LENGTH);
      for (byte character : text) {
        requirePlain(character >= 0);
      }
      return new String(text, ISO_8859_1);
    }

    void writeHeader(int majorType, long argument) {
      reserveBytes(1 + Long.BYTES);
      if (argument < FIRST_LENGTH_CODE) {
        bytes[position++] = (byte) (majorType + argument);
        return;
      }
      int sizeLog = argument < 1 << 8 ? 0 : argument < 1 << 16 ? 1 : argument < 1L << 32 ? 2 : 3;
      bytes[position++] = (byte) (majorType + FIRST_LENGTH_CODE + sizeLog);
      BigEndian.setLong(bytes, position, argument << (Long.SIZE - (Byte.SIZE << sizeLog)));
      position += 1 << sizeLog;
    }

    private long readArgument(int header, int majorType) throws NotPlainException {
      int code = header & ~MAJOR_TYPE_MASK;
      requirePlain((header & MAJOR_TYPE_MASK) == majorType && code <= LAST_LENGTH_CODE);
      if (code < FIRST_LENGTH_CODE) {
        return code;
      }
      long argument = 0;
      for (int count = 1 << (code - FIRST_LENGTH_CODE); count > 0; count--) {
        argument = (argument << Byte.SIZE) | readByte();
      }
      requirePlain(argument >= 0);
      return argument;
    }

    private void reserveBytes(int byteCount) {
      if (bytes.length - position < byteCount) {
        bytes = Arrays.copyOf(bytes, 2 * position + byteCount);
      }
    }
  }
}
