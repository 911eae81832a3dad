package dev.keymine.cli.generate;

import java.util.Locale;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Alphabetic text such as names, streets and e-mail addresses. Each word list consumes low bits of
 * the id, and one invented word spells the remaining bits as syllables.
 *
 * <p>A template is injective if its text can be parsed back: a list before the invented word must
 * be prefix-free, and a list after it suffix-free.
 */
final class TextTemplate implements ValueFormat.Text {
  private static final String FIRST_NAMES =
      "Ada Aiko Alan Amir Ana Ben Carl Chen Dara Eli Emma Eva Finn Gus Hana Hugo Ian Ida Igor Ines"
          + " Ivan Jan Jose Kai Kim Lara Lea Leo Lina Luis Maya Mei Mia Nia Nils Noah Nora Olga"
          + " Omar Otto Paul Pia Raj Ravi Rosa Ruth Sam Sara Sven Tara Theo Tom Uma Vera Wei Yara"
          + " Yuki Zoe Maria Pedro Priya Sofia Tariq Elena";
  private static final String SURNAME_ENDINGS = "son ng z r ski tti nn va";
  private static final String DOMAINS = "@example.com @example.org @mail.example.net @post.example";

  /** A consonant run and a vowel run each, so a word splits into syllables in one way only. */
  private static final WordList SYLLABLES =
      new WordList(
          Stream.of(
                  "b c d f g h j k l m n p r s t v w y z br ch dr fl gr kr pl pr sl sh st th tr"
                      .split(" ", -1))
              .flatMap(
                  onset -> Stream.of("a", "e", "i", "o", "u", "ai", "ea", "ou").map(onset::concat))
              .collect(Collectors.joining(" ")));

  static final ValueFormat PERSON =
      create(true, FIRST_NAMES.replace(" ", "_ ") + "_", SURNAME_ENDINGS);
  static final ValueFormat COMPANY =
      create(
          true,
          "",
          "x n l s r k m t",
          "_Ltd _Trading _GmbH _Retail _Industries _Imports _Supply _Group");
  static final ValueFormat EMAIL =
      create(false, FIRST_NAMES.toLowerCase(Locale.ROOT).replace(" ", ". ") + ".", DOMAINS);
  static final ValueFormat STREET =
      create(
          true,
          IntStream.rangeClosed(1, 64).mapToObj(n -> n + "_").collect(Collectors.joining(" ")),
          "_Street _Road _Avenue _Lane _Way _Drive _Square _Quay");
  static final ValueFormat CITY = create(true, "", "ton by rg ham ck ville rd n_Bay");
  static final ValueFormat PRODUCT =
      create(
          true,
          "",
          "_red _blue _oak _tin _mini _pro _soft _dry",
          "_lamp _pump _desk _tea _belt _fan _rug _saw _cup _hose _tile _bolt _coat _pan _toy _wire");
  static final ValueFormat INSTRUCTION =
      create(
          true, "Leave_with_ Ask_for_ Ring_at_ Call_", "_first _at_the_gate _next_door _by_noon");

  private final boolean capitalized;
  private final WordList prefixes;
  private final WordList[] suffixLists;
  private final int listBitCount;

  private TextTemplate(boolean capitalized, String prefixes, String[] suffixLists) {
    this.capitalized = capitalized;
    this.prefixes = new WordList(prefixes);
    this.suffixLists = Stream.of(suffixLists).map(WordList::new).toArray(WordList[]::new);
    listBitCount =
        countBits(this.prefixes)
            + Stream.of(this.suffixLists).mapToInt(TextTemplate::countBits).sum();
  }

  private static ValueFormat create(boolean capitalized, String prefixes, String... suffixLists) {
    return ValueFormat.ofText(new TextTemplate(capitalized, prefixes, suffixLists));
  }

  private static int countBits(WordList words) {
    if (Integer.bitCount(words.getSize()) != 1) {
      throw new IllegalArgumentException("Word count is not a power of two: " + words.getSize());
    }
    return Integer.numberOfTrailingZeros(words.getSize());
  }

  void render(long id, AsciiBuffer output) {
    long choices = appendWord(prefixes, id, output);
    int wordOffset = output.getLength();
    long syllables = id >>> listBitCount;
    do {
      syllables = appendWord(SYLLABLES, syllables, output);
    } while (syllables != 0);
    if (capitalized) {
      output.getBytes()[wordOffset] &= (byte) ~0x20;
    }
    for (WordList suffixes : suffixLists) {
      choices = appendWord(suffixes, choices, output);
    }
  }

  /** Appends the word that the low bits of {@code choices} select, and returns the other bits. */
  private static long appendWord(WordList words, long choices, AsciiBuffer output) {
    words.appendWord((int) choices & (words.getSize() - 1), output);
    return choices >>> Integer.numberOfTrailingZeros(words.getSize());
  }
}
