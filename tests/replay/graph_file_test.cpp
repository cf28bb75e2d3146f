#include "replay/graph/graph_file.hpp"

#include <gmock/gmock.h>

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "bootstrap/hosts/number.hpp"
#include "replay/graph/shapes.hpp"
#include "tests/bootstrap/property.hpp"
#include "tests/replay/graphs.hpp"
#include "tests/support/temporary_folder.hpp"

namespace landfall::replay {
namespace {

using bootstrap::read_whole_number;
using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

Graph clean() { return graph_of("0,0,500,4096,\n1,1,90000,268435456,\n2,0,50000,0,0 1\n"); }

std::string utf16(std::string_view ascii, bool big_endian) {
  std::string bytes = big_endian ? "\xFE\xFF" : "\xFF\xFE";
  for (const char letter : ascii) {
    bytes += big_endian ? std::string{'\0', letter} : std::string{letter, '\0'};
  }
  return bytes;
}

auto IsRefusedSaying(const std::string& text) {
  return ThrowsMessage<std::invalid_argument>(HasSubstr(text));
}

TEST(GraphFile, ReadsEveryField) {
  const Graph graph = clean();
  ASSERT_EQ(graph.size(), 3);
  EXPECT_EQ(graph.task(1), (Task{.id = 1, .rank = 1, .work_us = 90'000, .bytes = 256 << 20}));
  EXPECT_THAT(graph.inputs(0), ElementsAre());
  EXPECT_THAT(graph.inputs(2), ElementsAre(0, 1));
}

TEST(GraphFile, IdsNeedNotBeRows) {
  const Graph graph = graph_of(
      "2,0,1,1,\n1,0,1,1,2\n18446744073709551615,0,1,1,\n"
      "0,0,1,1,18446744073709551615 1 2 1\n");
  EXPECT_THAT(graph.inputs(1), ElementsAre(0));
  EXPECT_THAT(graph.inputs(3), ElementsAre(0, 1, 2));
}

TEST(GraphFile, FilesAsPeopleSaveThemReadLikeCleanOnes) {
  const std::string tabs =
      "task\trank\twork_us\tbytes\tinputs\r\n0\t0\t500\t4096\t\r\n1\t1\t90000\t268435456\t\r\n"
      "2\t0\t50000\t0\t0 1\r\n";
  // NOLINTBEGIN(bugprone-suspicious-missing-comma): long files take several lines
  const std::vector<std::string> files{
      tabs,
      utf16(tabs, false),
      utf16(tabs, true),
      "\xEF\xBB\xBF" + tabs,
      "task,rank,work_us,bytes,inputs\r0,0,500,4096\r1,1,90000,268435456\r2,0,50000,0,0 1",
      "sep=;\nSurvey 12, \"north\";;;;\n;;;;\nTask;Rank;Work us;BYTES;Inputs;;\n0;0;500,0;4 "
      "096;;;\n"
      ";;;;\n1;1;90000;268.435.456;;;\n2;0;50000;0;0 1;;\n",
      "\"task\", \"rank\",work_us,bytes,inputs\n\"0\",0, 500 ,\"4,096\",\"\"\n# 5\" nodes, old\n"
      "1,1,9.0000E+04,2.68435456E+08,\n\n2.0,0,50000.00,0,\" 0  1 \"\n",
      ",inputs,note,bytes,work_us,rank,task\n0,,\"two\nlines, \"\"quoted\"\"\",4096,500,0,0\n"
      "1,,caf\xE9,268435456,90000,1,1\n2,0 1,,0,50000,0,2\n"};
  // NOLINTEND(bugprone-suspicious-missing-comma)
  for (const std::string& file : files) EXPECT_EQ(parse_graph(file), clean()) << file;
}

TEST(GraphFile, BadRowsAreRefusedWithTheirLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"1,0,1,1,7", "input 7 of task 1 is not a task on an earlier row"},
      {"1,0,1,1,1", "input 1 of task 1 is not a task on an earlier row"},
      {"0,0,1,1,", "task 0 is on an earlier row too"},
      {"1,0,1,-4096,", "bytes \"-4096\" is negative"},
      {"1,0,1.5,1,", "work_us \"1.5\" is not a whole number"},
      {"1,0,1", "bytes \"\" is empty"},
      {"#REF!,0,1,1,", "task \"#REF!\" is not a whole number"},
      {"1,0,1,2.68E+08,", "bytes \"2.68E+08\" may have been rounded"},
      {"1,0,1,2.7E+08,", "bytes \"2.7E+08\" may have been rounded"},
      {"1,0,9E+04,1,", "work_us \"9E+04\" may have been rounded"},
      {"1,0,90.000,1,", "work_us \"90.000\" could be thousands or a fraction"},
      {"1,0,1,1,0,0", "6 fields under a header of 5"},
      {"1,0,1,1,\"0,0\"", "inputs \"0,0\": separate them with spaces"},
      {"1,0,1,99999999999999999999,", "bytes \"99999999999999999999\" is too large"},
      {"1,0,1,68719476737,", "bytes 68719476737 is over the limit"},
      {"1,4294967296,1,1,", "rank 4294967296 is over the limit"},
      {"\x1B[2J,0,1,1,", R"(task "\x1b[2J" is not)"}};
  for (const auto& test : cases) {
    EXPECT_THAT([&] { graph_of("0,0,1,1,\r\n\r\n" + test.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("line 4: " + test.second)));
  }
}

TEST(GraphFile, ALabelDropsAndAddsNoTask) {
  const std::string start = "label,task,rank,work_us,bytes,inputs\nload,0,0,5e2,4096,\n";
  EXPECT_EQ(parse_graph(start + "# images, two\nimage #1,1,1,9.0e4,268435456,\n"
                                "# stage 2, 2027\n\t# old,9\nsum,2,0,50000,0,0 1"),
            clean());
  const std::vector<std::pair<std::string, std::string>> cases{
      {"#2 image,2,0,1,1,", "\"#2 image\" may be a label"},
      {"\"#2 image\",2,0,1,1,", "\"#2 image\" may be a label"},
      {"\"rack,2,0,1,1,\n", "a double quote is not closed"},
      {"\"# of shots\",2,0,1,1,", "\"# of shots\" may be a label"},
      {"Total,3,1,501,4097,", "this is the total of the rows above"},
      {"\"rack,2,0,1,1,\nx,3,0,1,1,\n19\",4,0,1,1,",
       "a double quote is not closed until after the start of line 5"}};
  for (const auto& test : cases) {
    EXPECT_THAT([&] { parse_graph(start + "x,1,1,1,1,\n" + test.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("line 4: " + test.second)));
  }
}

TEST(GraphFile, WhatTheFirstReleaseReadAsItWasMeantStillOpens) {
  const std::string start = "label,task,rank,work_us,bytes,inputs\nload,0,0,500,4096,\n";
  const Graph meant = graph_of("0,0,500,4096,\n1,1,9,1500000,0\n2,0,1,1,1\n");
  for (const char* rows :
       {"a,1,1,9,1.5e+06,0\nb,2,0,1E+00,1,1", "a,1,1,9,1.500000E+06,0\nb,2,0,1,1,1",
        "\"see\nthe \"new\" rack\",1,1,9,1500000,0\nb,2,0,1,1,1",
        "\"shots\n1,2,3,a,b,c\",1,1,9,1500000,0\nb,2,0,1,1,1",
        "#2 stage,3\n#9,0,1,1,\n\"#3 stage\",4,5\na,1,1,9,1500000,0\nb,2,0,1,1,1"}) {
    EXPECT_EQ(parse_graph(start + rows), meant) << rows;
  }
  EXPECT_EQ(graph_of("12,0,1,1,\n345,0,1,1,\n1 000,0,1,1,12 345\n").inputs(2).size(), 2);
}

TEST(GraphFile, BackticksHideNoTask) {
  const std::string header = "task,rank,work_us,bytes,inputs\n";
  EXPECT_EQ(parse_graph("```csv\n" + header + "0,0,1,1,\n```,,,,\n").size(), 1);
  EXPECT_EQ(parse_graph("label," + header + "a,0,0,1,1,\n```b```,1,0,1,1,0\n").size(), 2);
  EXPECT_THAT([] { graph_of("0,0,1,1,\n```1,0,1,1,0\n"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("line 3: task \"```1\" is not")));
}

TEST(GraphFile, NothingThatLooksLikeATaskOrAnInputIsSkipped) {
  const std::string plain = "task,rank,work_us,bytes,inputs\n0,0,1,1,\n";
  const std::string labelled = "label,task,rank,work_us,bytes,inputs\na,0,0,1,1,\n";
  const std::string skipped = ": this looks like a task, but is ";
  const std::string unnamed = " is in a column without a name";
  const std::vector<std::pair<std::string, std::string>> cases{
      {plain + "#1,0,1,1,0\n", "line 3" + skipped + "part of a comment"},
      {plain + "\n\"#2\",0,1,1,0\n", "line 4" + skipped + "part of a comment"},
      {plain + "#1,0,9E+04,2.68E+08,0\n", "line 3" + skipped + "part of a comment"},
      {plain + "\"# note\r\n1,0,1,1,0\r\nof 19\"\n", "line 4" + skipped + "part of a comment"},
      {labelled + "# of shots,1,0,1,1,0\n", "line 3" + skipped + "part of a comment"},
      {"Title\nb,1,0,1,1,\n" + labelled, "line 2" + skipped + "above the header"},
      {"1,0,1,4096.0,\n" + plain, "line 1" + skipped + "above the header"},
      {"task,rank,work_us,bytes,inputs,\n0,0,1,1,,7\n", "line 2: \"7\"" + unnamed},
      {"task;rank;work_us;bytes;inputs;\n0;0;1;1;;\n1;0;1;1;0;0 0\n", "line 3: \"0 0\"" + unnamed},
      {"task,rank,work_us,bytes,inputs,,note\n0,0,1,1,,7,a\n", "line 2: \"7\"" + unnamed}};
  for (const auto& test : cases)
    EXPECT_THAT([&] { parse_graph(test.first); }, IsRefusedSaying(test.second)) << test.first;
  EXPECT_EQ(parse_graph("Survey,12,2027\n" + plain + "# 1,0,1,1,0\n#2 stage,3\n"),
            graph_of("0,0,1,1,\n"));
}

TEST(GraphFile, AnInputThatHasSpiltIntoANamedColumnIsRefused) {
  const std::string start = "task,rank,work_us,bytes,inputs,note\n0,0,1,1,,\n1,0,1,1,,\n";
  for (const std::string& text :
       {start + "2,0,1,1,0,1,\n",
        std::string("task;inputs;rank;work_us;bytes;note\n0;;0;1;1;\n1;;0;1;1;\n2;0;1;0;1;1;\n")}) {
    EXPECT_THAT([&] { parse_graph(text); }, IsRefusedSaying("line 4: the row is wider")) << text;
  }
  const Graph with_one_input = graph_of("0,0,1,1,\n1,0,1,1,\n2,0,1,1,0\n");
  EXPECT_EQ(parse_graph(start + "2,0,1,1,0,1\n"), with_one_input);
  EXPECT_EQ(parse_graph(start + "2,0,1,1,0,7,\n"), with_one_input);
  EXPECT_EQ(parse_graph("task,rank,work_us,bytes,inputs,stage\n"
                        "0,0,1,1,,0,\n1,0,1,1,,0,\n2,0,1,1,0,1,\n"),
            with_one_input);
}

TEST(GraphFile, AQuoteThatIsNotClosedIsReadOnlyWhereItCanChangeNothing) {
  const std::string start = "task,rank,work_us,bytes,inputs,note\n0,0,1,1,,load\n1,0,1,1,0,\"";
  EXPECT_EQ(parse_graph(start + "\n2,0,1,1,1,plot\n"), graph_of("0,0,1,1,\n1,0,1,1,0\n2,0,1,1,1"));
  EXPECT_THAT([&] { parse_graph(start + "cut sho"); },
              IsRefusedSaying("line 3: a double quote is not closed"));
}

TEST(GraphFile, ARowWithTwoReadingsIsRefusedAmongShortRows) {
  const std::string plain = "task,rank,work_us,bytes,inputs\n500,0,1,1\n0,0,1,1\n";
  const std::string noted = "task,rank,work_us,bytes,inputs,note\n500,0,1,1\n0,0,1,1,,2027\n";
  for (const std::string& file :
       {plain + "1,0,5,64,500", plain + "1,0,2,500,0", plain + "1,0,5,64,500.0",
        plain + "1,0,5,64,500\n2,0,5,\"4,096\"", plain + "1,1,200,64,0\n2,999,1,1",
        noted + "1,0,5,64,500,", noted + "1,0,5,1,500,576", noted + "1,0,2,500,0,500",
        std::string("task,rank,work_us,bytes,inputs\n500,0,1,1,\n\n1,0,5,64,500\n2,0,1,1"),
        std::string("task,rank,inputs,work_us,bytes,note\n0,0,,1,1\n\n1,0,0,5,64,500")}) {
    EXPECT_THAT([&] { parse_graph(file); }, IsRefusedSaying("line 4: a comma")) << file;
  }
}

TEST(GraphFile, ShortRowsStillRead) {
  const Graph meant = graph_of("500,0,1,1,\n1,0,5,64,500\n");
  for (const char* row : {"1,0,5,64, 500", "1,0,5,\"64\",500", "1,0,5,64,500 500"})
    EXPECT_EQ(graph_of(std::string("500,0,1,1\n") + row), meant) << row;
  EXPECT_EQ(parse_graph("task;rank;work_us;bytes;inputs\n500;0;1;1\n1;0;5;64;500"), meant);
  EXPECT_EQ(parse_graph("task,rank,work_us,bytes,inputs,note\n500,0,1,1\n1,0,5,64,500,a"), meant);
  EXPECT_EQ(graph_of("0,0,500,64\n1,1,500,64,0\n"), graph_of("0,0,500,64,\n1,1,500,64,0\n"));
  for (const char* proof : {"2,0,1,4096", "2,0,1000,1", "1000,0,1,1"})
    EXPECT_EQ(graph_of(std::string("500,0,1,1\n1,0,5,64,500\n") + proof).task(1).bytes, 64);
}

TEST(GraphFile, CommasForThousandsAmongShortRowsNeverChangeTheGraph) {
  test::expect_property([] {
    const auto number = rc::gen::element<std::uint64_t>(0, 7, 500, 1'000, 2'500, 64'500, 500'007);
    std::string text = "0,0,1,1\n7,0,1,1\n500,0,1,1\n";
    std::string exact = "0,0,1,1,\n7,0,1,1,\n500,0,1,1,\n";
    for (int task = *rc::gen::inRange(1, 4); task > 0; --task) {
      const std::uint64_t work = *number;
      const std::uint64_t bytes = *number;
      const std::string inputs = *rc::gen::element<std::string>("", "", "7", "500", "0 7");
      text += fmt::format("{},0,{},{}{}{}\n", task, fmt::group_digits(work),
                          fmt::group_digits(bytes), inputs.empty() ? "" : ",", inputs);
      exact += fmt::format("{},0,{},{},{}\n", task, work, bytes, inputs);
    }
    const Graph meant = graph_of(exact);
    try {
      RC_ASSERT(graph_of(text) == meant);
    } catch (const std::invalid_argument& refusal) {
      RC_ASSERT(std::string_view(refusal.what()).starts_with("line "));
    }
  });
}

TEST(GraphFile, AValidRowIsNeverTakenForThousands) {
  EXPECT_EQ(graph_of("500,0,1,1,\n1,0,5,64,500").task(1).bytes, 64);
  EXPECT_THAT([] { graph_of("0,0,1,1,\n1,0,5,64,500"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("input 500 of task 1")));
}

TEST(GraphFile, ACommaThatMayGroupThousandsIsRefused) {
  const auto is_refused_at = [](int line) {
    return ThrowsMessage<std::invalid_argument>(HasSubstr(fmt::format("line {}: a comma", line)));
  };
  for (const char* row :
       {"1,0,5,64,000,", "1,0,5,64,000", "1,0,5,1,500,", "1,0,2,500,0,", "1,0,5,64,500.0,"}) {
    for (const std::string first : {"0,0,1,1,\n", "0,0,1,1,,\n"})
      EXPECT_THAT([&] { graph_of(first + "500,0,1,1,\n" + row); }, is_refused_at(4)) << row;
  }
  for (const std::string second : {"1,0,0,500,4096,", "1,0,0,500,4,096,"}) {
    EXPECT_THAT(
        [&] { parse_graph("task,rank,inputs,work_us,bytes,note\n0,0,,500,64,500,\n" + second); },
        is_refused_at(2));
  }
}

TEST(GraphFile, ACommaThatCannotGroupThousandsPartsTwoFields) {
  const Graph meant = graph_of("500,0,1,1,\n1,0,5,64,500\n");
  EXPECT_EQ(meant.task(1).bytes, 64);
  EXPECT_EQ(graph_of("1,1,500,4096,,\n2,2,500,4096,1,\n").task(1).rank, 2);
  EXPECT_EQ(graph_of("500,0,1,1,,\n1,0,5,64,500,\n"), meant);
  EXPECT_EQ(graph_of("0,0,1,1,\n1,0,5,64,0,\n"), graph_of("000,0,1,1,\n001,0,5,64,000\n"));
}

TEST(GraphFile, ANoteInItsOwnColumnShowsThatNoFieldHasMoved) {
  const std::string header = "task,rank,work_us,bytes,inputs,note\n";
  EXPECT_EQ(parse_graph(header + "0,0,500,512,,load,\n"), graph_of("0,0,500,512,\n"));
  for (const char* row : {"1,0,5,64,500,,", "1,0,5,64,500,500,", "1,0,5,64,500,,solve"}) {
    EXPECT_THAT([&] { parse_graph(header + "500,0,1,1,,load\n" + row); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("line 3: ")))
        << row;
  }
}

TEST(GraphFile, ATotalAboveARemarkAndARowBetweenDittoMarksAreRefused) {
  const std::string start = "task,rank,work_us,bytes,inputs,owner,note\n0,0,1,8,,a,\n1,0,1,8,,b,";
  for (const std::string below : {"# the end", "```", "#3,0,1,1,"}) {
    EXPECT_THAT([&] { parse_graph(fmt::format("{}\n2,0,2,16,,Total\n{}", start, below)); },
                ThrowsMessage<std::invalid_argument>(HasSubstr("line 4: this is the total")));
  }
  EXPECT_THAT([&] { parse_graph(start + "\"\n2,0,1,8,,\",\n3,0,1,8,,c,"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("line 4, which looks like a row")));
}

TEST(GraphFile, ATaskThatOnlyResemblesATotalIsRead) {
  const std::string start = "task,rank,work_us,bytes,inputs,name\n0,0,1,8,,a\n1,0,1,8,0,b\n";
  EXPECT_EQ(parse_graph(start + "2,0,2,16,1,sum_traces").size(), 3);
  EXPECT_EQ(parse_graph(start + "2,0,2,16,1,sum").size(), 3);
  EXPECT_EQ(parse_graph(start + "2,0,2,16,1,sum\n3,0,1,1,2,end").size(), 4);
}

TEST(GraphFile, InputsThatMayBeGroupedLikeTheTasksAreRefused) {
  const std::string rows = "1,0,1,4 096,\n498,0,1,1,\n499,0,1,1,1 498\n1 498,0,1,1,1\n";
  EXPECT_THAT(graph_of(rows).inputs(2), ElementsAre(0, 1));
  EXPECT_THAT([&] { graph_of(rows + "7,0,1,1,1 498"); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("line 6: inputs \"1 498\" may hold")));
}

TEST(GraphFile, BadHeadersAreRefused) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"", "the file is empty"},
      {"\n", "expected the header"},
      {"0,0,500,4096,\n", "line 1: a task comes before the header"},
      {"task,rank,work_ms,bytes,inputs\n", "no column \"work_us\""},
      {"task,rank,rank,work_us,bytes,inputs\n", "more than one column \"rank\""},
      {"task,rank,work_us,bytes,inputs\n", "no task"},
      {"\xFF\xFEt", "not valid UTF-16"}};
  for (const auto& test : cases) {
    EXPECT_THAT([&] { parse_graph(test.first); },
                ThrowsMessage<std::invalid_argument>(HasSubstr(test.second)));
  }
}

TEST(GraphFile, WhatIsWrittenReadsBack) {
  const test::TemporaryFolder folder;
  const std::string path = folder.path() / "graph.csv";
  const Recipe recipe{.shape = "random", .tasks = 50'000};
  std::FILE* const file = std::fopen(path.c_str(), "w");
  GraphWriter writer(file);
  generate(recipe, std::bind_front(&GraphWriter::write, &writer));
  writer.flush();
  std::fclose(file);
  EXPECT_EQ(read_graph(path), generate(recipe));
  EXPECT_THAT([&] { read_graph(path + "x"); },
              ThrowsMessage<std::system_error>(HasSubstr("graph.csvx: No such file")));
}

TEST(GraphFile, FormDoesNotChangeMeaning) {
  test::expect_property([]() {
    const Graph graph = arbitrary_graph();
    const auto separator = *rc::gen::element<std::string>(",", ";", "\t", " , ");
    const auto line_end = *rc::gen::element<std::string>("\n", "\r\n", "\r", "\n\n");
    const auto quote = *rc::gen::element<std::string>("", "\"");
    std::string text;
    const auto add_row = [&](const auto&... fields) {
      const std::vector<std::string> row{fmt::format("{0}{1}{0}", quote, fields)...};
      text += fmt::format("{}{}", fmt::join(row, separator), line_end);
    };
    add_row("task", "rank", "work_us", "bytes", "inputs");
    for (Row row = 0; row < graph.size(); ++row) {
      const Task& task = graph.task(row);
      add_row(task.id, task.rank, task.work_us, task.bytes,
              fmt::format("{}", fmt::join(graph.inputs(row), " ")));
    }
    RC_ASSERT(parse_graph(*rc::gen::arbitrary<bool>() ? utf16(text, false) : text) == graph);
  });
}

TEST(GraphFile, GroupedNumbersKeepTheirValue) {
  test::expect_property([](std::uint64_t value) {
    RC_ASSERT(read_whole_number(fmt::format("{}", fmt::group_digits(value)), ',') == value);
    RC_ASSERT(read_whole_number(fmt::format("{}.0", fmt::group_digits(value)), ',') == value);
  });
}

}  // namespace
}  // namespace landfall::replay
