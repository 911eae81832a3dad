package dev.keymine.engine.shuffle.codec;

import java.util.ArrayList;
import java.util.List;

/**
 * Some fields of a record, and the method by which they are compressed. The group's <em>value</em>
 * is their concatenation, of at most 64 bits.
 *
 * @param fields in ascending order
 * @param parts the groups into which a {@link Method#DICTIONARY} divides the fields of a new value
 */
record FieldGroup(Method method, List<Field> fields, List<FieldGroup> parts) {
  private static final List<Method> METHODS = List.of(Method.values());
  private static final int METHOD_BITS = 2;
  private static final int COUNT_BITS = 7;
  private static final int WIDTH_BITS = 6;

  enum Method {
    /** The bits of the value. */
    PLAIN,

    /** The value as a number of {@link BitStream}, for values that are often small. */
    NUMBER,

    /** The difference from the previous value, as a number. NULL is 0, and is skipped. */
    DELTA,

    /** The index of an earlier value of the page, as a number, or else the value by its parts. */
    DICTIONARY
  }

  /** A run of bits of a record. */
  record Field(int offset, int bits) {}

  /** Returns a group whose fields are those of {@code parts}, which are disjoint. */
  static FieldGroup createDictionary(List<FieldGroup> parts) {
    List<Field> fields = new ArrayList<>();
    parts.forEach(part -> fields.addAll(part.fields));
    return new FieldGroup(Method.DICTIONARY, sortFields(fields), parts);
  }

  static List<Field> sortFields(List<Field> fields) {
    List<Field> sorted = new ArrayList<>(fields);
    sorted.sort((first, second) -> first.offset - second.offset);
    return sorted;
  }

  int countBits() {
    int bits = 0;
    for (Field field : fields) {
      bits += field.bits;
    }
    return bits;
  }

  /** Returns the bits of this group's value that are the value of {@code part}. */
  long findMask(FieldGroup part) {
    long mask = 0;
    int shift = 0;
    int partIndex = 0;
    for (Field field : fields) {
      if (partIndex < part.fields.size() && part.fields.get(partIndex).offset == field.offset) {
        mask |= ~(-1L << field.bits) << shift;
        partIndex++;
      }
      shift += field.bits;
    }
    return mask;
  }

  /** {@code offsetBits} hold the offset of any field. */
  void writeGroup(BitStream target, int offsetBits) {
    target.writeValue(METHODS.indexOf(method), METHOD_BITS);
    target.writeValue(method == Method.DICTIONARY ? parts.size() : fields.size(), COUNT_BITS);
    for (FieldGroup part : parts) {
      part.writeGroup(target, offsetBits);
    }
    for (int i = 0; parts.isEmpty() && i < fields.size(); i++) {
      target.writeValue(fields.get(i).offset, offsetBits);
      target.writeValue(fields.get(i).bits, WIDTH_BITS);
    }
  }

  static FieldGroup readGroup(BitStream source, int offsetBits) {
    Method method = METHODS.get((int) source.readValue(METHOD_BITS));
    List<FieldGroup> parts = new ArrayList<>();
    List<Field> fields = new ArrayList<>();
    for (long count = source.readValue(COUNT_BITS); count > 0; count--) {
      if (method == Method.DICTIONARY) {
        parts.add(readGroup(source, offsetBits));
      } else {
        fields.add(
            new Field((int) source.readValue(offsetBits), (int) source.readValue(WIDTH_BITS)));
      }
    }
    return method == Method.DICTIONARY
        ? createDictionary(parts)
        : new FieldGroup(method, fields, parts);
  }
}
