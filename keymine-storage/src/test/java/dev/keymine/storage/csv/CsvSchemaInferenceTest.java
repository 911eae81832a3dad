package dev.keymine.storage.csv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.common.ErrorCode;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.TestTables;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.TableSchema;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** In the parameters, a slash stands for a line break. */
class CsvSchemaInferenceTest {
  private static final List<List<String>> CLEAN_ROWS =
      List.of(List.of("1", "Oslo", "2,5"), List.of("2", "Köln", "7"));

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id,city,weight/1,Oslo,\"2,5\"/2,Köln,7/",
        "id;city;weight/1;Oslo;2,5/2;Köln;7",
        "id\tcity\tweight/1\tOslo\t2,5/2\tKöln\t7/",
        "id|city|weight/1|Oslo|2,5/2|Köln|7/",
        "\"id\";\"city\";\"weight\"/\"1\";\"Oslo\";\"2,5\"/\"2\";\"Köln\";\"7\"/",
        "//id;city;weight//1;Oslo;2,5/  /2;Köln;7///",
        "Shipments/id;city;weight/1;Oslo;2,5/2;Köln;7/",
        "Shipments, by city/Exported 2027//id;city;weight/1;Oslo;2,5/2;Köln;7/",
        "Shipments, by city//id,city,weight/1,Oslo,\"2,5\"/2,Köln,7/",
        "Shipments;;/;;/id;city;weight/1;Oslo;2,5/2;Köln;7/",
        "id\037city\037weight/1\037Oslo\0372,5/2\037Köln\0377/",
        "sep=;/id;city;weight/1;Oslo;2,5/2;Köln;7/"
      })
  void readsSavedFormsLikeCleanFile(String text) throws IOException {
    for (String lineBreak : List.of("\n", "\r\n", "\r")) {
      for (String encoding : List.of("", "UTF-8", "UTF-16LE", "UTF-16BE")) {
        Path file = directory.resolve("table.csv");
        Files.writeString(
            file,
            (encoding.isEmpty() ? "" : "\uFEFF") + text.replace("/", lineBreak),
            Charset.forName(encoding.isEmpty() ? "UTF-8" : encoding));
        TableSchema schema = TestTables.inferSchema(file);
        assertThat(TestTables.listNames(schema)).containsExactly("id", "city", "weight");
        assertThat(TestTables.readRows(file, schema)).isEqualTo(CLEAN_ROWS);
      }
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
              1,Oslo/2,Bern/ | --no-header
              2019,2020/2017,2018/ | --header
              Ann,1950/Bo,2400/Cy,870/Di,3100/ | --no-header
              Ann,1999,2001/Bo,1985,1990/Cy,2004,2010/Di,2011,2012/ | --no-header
              1,5;2,5;3,5/4,5;5,5;6,5/ | --delimiter
              id,Smoke?,Drink?/,Response,Response/91,No,Yes/92,Yes,No/ | --skip-lines 1
              Region,Sales,,Cost,/,2019,2020,2019,2020/north,5,6,7,8/south,1,2,3,4/ | --skip-lines 1
              Contact,,Opinion/Name,Firm,Response/Ann,Acme,Yes/Bo,Bolt,No/ | --skip-lines 1
              Start,Q1/Start date,Do you cycle?/{startDate},{QID1}/2027-01-05,Yes/2027-01-06,No/ | --skip-lines 2
              code,site/String,LowCardinality(Nullable(String))/a,north/b,south/ | line 2: the row has only the names of types
              "id","kind"/"UUID","Enum8('a' = 1, 'b' = 2)"/ | --layout-rows skip
              code/String/a/b/ | line 2: the row has only the names of types
              code,site/text,VARCHAR(20)/a,north/ | line 2: the row has only the names of types
              Ann,,/Bo,unknown,pending/Cy,5,7/Di,6,8/ | line 1 could be a title or data
              Ann,,/Bo,Oslo,Norway/Cy,Lima,Peru/ | --skip-lines 1 if line 2 is the header, or --no-header
              depth,mass/m,kg/1,2/3,4/ | --skip-lines 1
              Source,Harbour,/Updated,today,/,,/port,code,tonnes/A,x,5/B,y,6/ | --skip-lines 3
              Source,Harbour,/Updated,today,/port,code,tonnes/A,x,5/B,y,6/ | --skip-lines 2
              Trees,,,/Ten felled,,All birches,/,,,/tree,kind,plot,owner/a,b,c,d/e,f,g,h/ | --skip-lines 3
              Created,by Ann,today/x,y/1,2/3,4/ | --skip-lines 1
              a,b,,,/1,2,,,/3,4,,,/,,,,/p,q,r,s,t/1,2,3,4,5/ | --skip-lines 4
              2027-01-07,x/2027-01-08,y/ | --no-header
              red,small/red,large/blue,small/ | --no-header
              a,b;c/d,e;f/ | --delimiter
              name/Smith, John/Doe, Jane/ | --delimiter
              Title,/name,city/x,y/ | --skip-lines 1
              Details,,Values,/id,city,weight,size/1,Oslo,2,3/ | --skip-lines 1
          Weights, by id//id,weight/1,2/ | --skip-lines 2
          a,b/1,2,3/4,5,6/ | one field more than the header, as with the row names
              a,b/1,2,/4,5,/ | one field more than the header, and ends with a delimiter
              a,b,/1,2/4,5/ | has 2 fields, but the header has 3
              a,b/x,y/p,q,r/1,2,3/4,5,6/ | line 3: the row has 3 fields, expected 2
              a;b/1/2/ | line 2: the row has 1 field, expected 2
              a:b/1:x/2:y/ | every row has ':'; pass --delimiter
              a¦b/1¦x/2¦y/ | every row has '¦'
              ORD-1,x/ORD-2,y/ORD-10,z/ | --no-header
              ann@a.org,Ann/bo@b.com,Bo/ | --no-header
              Ann,red/Bo,red/Cy,red/ | --no-header
              a,b/1,x/,/2,y/ | data row 2 is empty
              a,b/1,/,y/,/ | data row 3 is empty
              a,b/,/ | data row 1 is empty
              a,b/1,x/\uFEFFa,b/2,y/ | line 3: the row repeats the header
              a,b,/1,x,/a,b,/ | line 3: the row repeats the header
              a/1/\uFEFFa/2/ | line 3: the row repeats the header
              [/{"a": 1},/{"a": 2}/]/ | JSON
              "a,b/1,2/ | line 1: a quoted field is unclosed
          """)
  void refusesAmbiguousFileAndNamesOption(String text, String expectedMessage) throws IOException {
    Path file = writeFile("table.csv", text);
    assertThatThrownBy(() -> TestTables.readRows(file, TestTables.inferSchema(file)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_INPUT)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ward,2022/A,low/B,high/C,low/ | ward 2022 | 3
          state,2021/A,-14.6/B,3.5/C,1.25/ | state 2021 | 3
          land,1960,1961,1962/A,,5400,5500/B,,1200,1300/ | land 1960 1961 1962 | 2
          meter,00:00,00:30/A,84,78/B,90,78/C,90,84/ | meter 00:00 00:30 | 3
          site,01.03.2027,02.03.2027/A,1.5,2/B,3,4/C,5,6/ | site 01.03.2027 02.03.2027 | 3
          Title,,/,,/name,city,land/x,y,z/ | name city land | 1
          Title,,/id,city,land/1,y,z/ | id city land | 1
          sep=,/name,count/x,1/ | name count | 1
          ,/,/name,city/x,y/ | name city | 1
          ,value/a,1/b,2/ | column_1 value | 2
          ,,value/a,x,1/b,y,2/ | column_1 column_2 value | 2
          a,b,/1,2,/3,4,note/ | a b column_3 | 2
          area,jobs/A,**/B,160/C,180/ | area jobs | 3
          parent,name,size/,root,1/root,a,2/root,b,3/ | parent name size | 3
          a;b;c;d,/1;2;3,5;4/5;6;7,5;8/ | a b c d, | 2
          a,b,c,d;e/1,2,3,x;y/5,6,7,y;z/ | a b c d;e | 2
          """)
  void findsHeader(String text, String expectedNames, int expectedRowCount) throws IOException {
    Path file = writeFile("table.csv", text);
    TableSchema schema = TestTables.inferSchema(file);
    assertThat(TestTables.listNames(schema)).containsExactly(expectedNames.split(" "));
    assertThat(TestTables.readRows(file, schema)).hasSize(expectedRowCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kind/text/audio/", "source,target/text,String/varchar,UUID/"})
  void readsTypeNamesThatAreValues(String text) throws IOException {
    Path file = writeFile("table.csv", text);
    assertThat(TestTables.readRows(file, TestTables.inferSchema(file))).hasSize(2);
  }

  @Test
  void optionsSettleAmbiguity() throws IOException {
    Path file = writeFile("table.csv", "\"5 inch/1,2;3/4,5;6/");
    TableSchema withHeader = ShardReaders.inferSchema(file, new InputOptions(";", true, 1, null));
    assertThat(TestTables.listNames(withHeader)).containsExactly("1,2", "3");
    TableSchema withoutHeader =
        ShardReaders.inferSchema(file, new InputOptions(",", false, 1, null));
    assertThat(TestTables.listNames(withoutHeader)).containsExactly("column_1", "column_2");
    assertThat(TestTables.readRows(file, withoutHeader))
        .containsExactly(List.of("1", "2;3"), List.of("4", "5;6"));
  }

  @Test
  void readsBlankLinesOfOneColumnAsNull() throws IOException {
    Path file = writeFile("table.csv", "id/1//2/");
    assertThat(TestTables.readRows(file, TestTables.inferSchema(file)))
        .extracting(List::getFirst)
        .containsExactly("1", null, "2");
  }

  @Test
  void namesEmptyAndRepeatedColumns() throws IOException {
    assertThat(
            TestTables.listNames(
                TestTables.inferSchema(writeFile("table.csv", "a,,a,a_2/1,2,3,4/"))))
        .containsExactly("a", "column_2", "a_3", "a_2");
  }

  @Test
  void matchesReorderedShardByName() throws IOException {
    TableSchema schema = TestTables.inferSchema(writeFile("first.csv", "a,b,c/1,2,3/"));
    assertThat(TestTables.readRows(writeFile("second.csv", "c,a,b/6,4,5/"), schema))
        .containsExactly(List.of("4", "5", "6"));
    assertThat(TestTables.readRows(writeFile("empty.csv", ""), schema)).isEmpty();
    Path headerless = writeFile("third.csv", "7,8,9/");
    assertThatThrownBy(() -> TestTables.readRows(headerless, schema))
        .hasMessageContainingAll("third.csv: line 1", "missing: 'a'");
  }

  @Test
  void refusesReorderedShardWithRepeatedNames() throws IOException {
    TableSchema schema = TestTables.inferSchema(writeFile("first.csv", "a,a,b/1,2,3/"));
    Path second = writeFile("second.csv", "b,a,a/1,2,3/");
    assertThatThrownBy(() -> TestTables.readRows(second, schema))
        .hasMessageContaining("repeated name 'a'");
  }

  @Test
  void refusesTooManyColumnsAndBinaryFiles() throws IOException {
    Path wide = writeFile("wide.csv", "a,".repeat(TableSchema.MAX_COLUMN_COUNT) + "a/");
    assertThatThrownBy(() -> TestTables.inferSchema(wide))
        .hasFieldOrPropertyWithValue("code", ErrorCode.LIMIT_EXCEEDED);
    Path binary = writeFile("table.bin", "\177ELF\2\1\0\0");
    assertThatThrownBy(() -> TestTables.inferSchema(binary)).hasMessageContaining("NUL byte");
  }

  @Test
  void readsCsvThatStartsWithParquetMagic() throws IOException {
    assertThat(
            TestTables.listNames(
                TestTables.inferSchema(writeFile("table.csv", "PARENT,CHILD/1,2/"))))
        .containsExactly("PARENT", "CHILD");
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text.replace('/', '\n'));
  }
}
