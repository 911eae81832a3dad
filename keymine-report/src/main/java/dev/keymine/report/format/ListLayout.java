package dev.keymine.report.format;

import dev.keymine.report.model.Names;
import java.util.List;
import java.util.function.Consumer;

/**
 * Appends lists to the text of a terminal.
 *
 * @param fitsScreen whether lists are cut, and not wrapped. A list that is cut says so.
 */
record ListLayout(StringBuilder text, boolean fitsScreen) {
  private static final int LINE_WIDTH = 100;

  /** Appends up to {@code screenCount} items if lists are cut, and then the number omitted. */
  <T> void appendItems(List<T> items, int screenCount, Consumer<T> appendItem) {
    int shownCount = fitsScreen ? Math.min(items.size(), screenCount) : items.size();
    items.subList(0, shownCount).forEach(appendItem);
    if (shownCount < items.size()) {
      text.append(' ').append(formatOmittedCount(items.size() - shownCount)).append('\n');
    }
  }

  /**
   * Appends {@code start} and the names, then the number of names omitted here or by the caller.
   */
  void appendList(String start, List<String> names, String separator, int omittedCount) {
    appendTexts(start, names.stream().map(Names::formatName).toList(), separator, omittedCount);
  }

  void appendTexts(String start, List<String> names, String separator, int omittedCount) {
    int lineStart = text.length();
    text.append(start).append(names.getFirst());
    int shownCount = 1;
    for (; shownCount < names.size(); shownCount++) {
      String name = names.get(shownCount);
      int remainingCount = names.size() - shownCount - 1 + omittedCount;
      int suffixLength =
          fitsScreen ? formatOmittedCount(remainingCount).length() : separator.length();
      if (text.length() - lineStart + separator.length() + name.length() + suffixLength
          <= LINE_WIDTH) {
        text.append(separator);
      } else if (fitsScreen) {
        break;
      } else {
        text.append(separator.stripTrailing()).append('\n');
        lineStart = text.length();
        text.repeat(' ', Math.min(start.length(), LINE_WIDTH / 3));
      }
      text.append(name);
    }
    text.append(formatOmittedCount(names.size() - shownCount + omittedCount)).append('\n');
  }

  private static String formatOmittedCount(int count) {
    return count == 0 ? "" : " (+" + count + " more)";
  }
}
