#include "landfall/hosts.hpp"

#include <fmt/format.h>

#include "bootstrap/hosts/node_list.hpp"
#include "bootstrap/text.hpp"
#include "tests/bootstrap/joining.hpp"
#include "tests/bootstrap/property.hpp"

namespace landfall {

void PrintTo(const HostSlot& slot, std::ostream* out) {
  *out << slot.host << ' ' << slot.port << ' ' << slot.login << ' ' << slot.rack;
}

namespace test {
namespace {

using bootstrap::expand_node_list;
using testing::ElementsAre;
using Slots = std::vector<HostSlot>;

std::string as_utf16(std::string_view ascii) {
  std::string bytes = "\xff\xfe";
  for (const char letter : ascii) bytes += {letter, '\0'};
  return bytes;
}

TEST(ParseHosts, ReadsRacks) {
  const Slots expected{
      {.host = "n1", .rack = "A"}, {.host = "n2", .rack = "A"}, {.host = "n3", .rack = "b"}};
  for (const char* text :
       {"n[1-2] rack=A # upstairs\nn3 rack=b", "n1 rack=A\nn2 rack=\"A\"\nn3 rack='b'",
        "Host,Rack\nn1,A\nn2,\"A\"\nn3,b", "host,rack\nn1,A\nn2,A # on loan, 2 days\nn3,b",
        "host,rack # cabinet\nn[1-2],A\nn3,b", "Rack #,host\nA,n[1-2]\nb,n3",
        "host rack\nn[1-2] A\nn3 b", "```csv\nhost,rack\nn[1-2],A\nn3,b\n```\n",
        "```\nn[1-2] rack=A\nn3 rack=b\n```"})
    EXPECT_EQ(parse_hosts(text, "hosts"), expected) << text;
  EXPECT_EQ(parse_hosts("host,rack\nn1,Rack #3\nn2,Rack # 4", "hosts"),
            (Slots{{.host = "n1", .rack = "Rack #3"}, {.host = "n2", .rack = "Rack # 4"}}));
}

TEST(ParseHosts, RefusesRacksThatMayMeanTwoThings) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"host,rack\nn1,a\nn2,", "n2 has no rack, but n1 has"},
      {"host,rack\nn1,\nn2,a", "n1 has no rack, but n2 has"},
      {"n2 rack=a\nn3 rack=a\nn1", "n1 has no rack"},
      {"n1 rack=a\nn2 rack=a\nn1", "n1 has no rack"},
      {"host,rack\nn1,a\nn2,\"\"\"\"", "n2 has no rack"},
      {"host,rack\nn1,a\nn1,b", "n1 is in two racks"},
      {"host,rack\nn1,Row-A\nn2,row-a", "one rack or two"},
      {"host,rack\nn1,Row  A\nn2,Row A", "one rack or two"},
      {"host,rack\nn1,07\nn2,7.0", "one rack or two"},
      {"host,rack\nn1,b\nn2,b #on loan", "one rack or two"},
      {"host,rack\nn1,b #on loan\nn2,b", "one rack or two"},
      {"host,rack\nn1,a\nn2,#N/A", "not a rack's name"},
      {"host,rack\nn1,a\nn2,-", "not a rack's name"},
      {"host,slots,rack\nn1,1,\nn2,1 # old,a", "more cells follow"},
      {"host,rack,slots\nn1,a,1\nn2,a # old,1", "more cells follow"},
      {"\n\nn1 rack=r#1", "part of the rack's name"},
      {"\n\nn1 rack=\"Row #1\"", "part of the rack's name"}};
  for (const auto& [text, cause] : mistakes) {
    EXPECT_THAT([&text = text] { parse_hosts(text, "hosts"); },
                FailsSaying("hosts, line 3: ", cause))
        << text;
  }
}

TEST(ParseHosts, ReadsTheSameHoweverTheFileWasSaved) {
  const Slots expected{{"n1", 7000}, {"n1", 7001}, {"fd00::2", 7000}, {"10.0.0.3", 0}};
  for (const std::string& text : std::vector<std::string>{
           "n1:7000 slots=2\n[fd00::2]:7000\n10.0.0.3\n",
           "# rack 4\n\n n1 7000\n n1:7001 SLOTS=1 max_slots=9 # spare\nfd00::2 7000\n10.0.0.3",
           "\xef\xbb\xbfn1:7000\r\nn1:7001\r\n\r\n[fd00::2]:7000\r\n10.0.0.3\r\n",
           as_utf16("n1\t7000\r\nn1\t7001\r\nfd00::2\t7000\r\n10.0.0.3\t\r\n"),
           "sep=;\r\"n1\";7000;\r\"n1\";7001;\r;;\r\"fd00::2\";7000.00;\r10.0.0.3;;\r",
           "Our hosts, May\n\nHost,Port,Slots,Note\nn1,7000,2,\"a, "
           "b\"\nfd00::2,7000,1\n10.0.0.3,,1,\n",
           "port;rank;hostname\n;3;10.0.0.3\n7000;0;n1\n7000;2;fd00::2\n7001;1;n1\n",
           "host port\nn1 7000\nn1 7001\nfd00::2 7000\n10.0.0.3\n"}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), expected) << text;
  }
}

TEST(ParseHosts, ANoteAddsAndHidesNothing) {
  const std::u16string cyrillic =
      u"\uFEFFHost\tNote\tSlots\r\nn1\t\u0423\u010D\t2\r\nn2\t\u2022\t1";
  for (const std::string& text : std::vector<std::string>{
           "host,slots,note\nn1,2,\"rack one\nspare\"\nn2,1,\n",
           "host,slots,note\nn1,2,\"rack one\nspare, old, slow\"\nn2,1,\n",
           "host;note;slots\r\nn1;\"a \"\"b\"\";\r\n\r\nhost\r\n# c\";2\r\nn2;;1",
           "\"Our\nhosts\"\nhost,\"long\nnote\",slots\nn1,,2\nn2,,1",
           "host,note,slots\nn1,19\" rack,2\nn2,23\" rack,1",
           "host,note,slots\nn1,[old,2\nn2,new],1",
           "host,note,slots\nn1,Rack #3,2\n#n9,gone,4\nn2,#4,1",
           "host,Desk #,slots\nn1,3,2\nn2,host,1",
           "note,host,slots\n\"#1\",n1,2\n# Spares, slow ones\n,n2,1",
           "hostname,type\nn1,host\nn1,vm\nn2,vm",
           "n1\tslots=2\t# gpu, host\nn2\tslots=1\t# gpu, spare",
           "name,host\na,n1\n\t# box 2,n9\n# second rack, upstairs\n,# rack B\nb,n1\nc,n2",
           "host\tslots\nn1\t2\n\t# spares\nn2\t1",
           "host,slots\nn1,2\nn2,1 # was n7, \"big",
           "#,host\nn1 slots=2\nn2 # a, host",
           "# racks,\"old\nhost,slots\nn1,2 # a, b\n# a,\"b\nn2,1 # c\"",
           "host slots # a, b\nn1 2 # c, d\nn2 1",
           {reinterpret_cast<const char*>(cyrillic.data()), 2 * cyrillic.size()}}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), (Slots{{"n1"}, {"n1"}, {"n2"}})) << text;
  }
}

TEST(ParseHosts, ReadsWideTextWithoutAMarkAndLinesThatWereAddedInIt) {
  const std::u16string noted = u"host,note,slots\nn1,\u2022,2\nn2,\u0423,1";
  const std::u32string wide = U"\uFEFFn1 slots=2\nn2";
  for (const std::string& text :
       std::vector<std::string>{{reinterpret_cast<const char*>(noted.data()), 2 * noted.size()},
                                {reinterpret_cast<const char*>(wide.data()), 4 * wide.size()},
                                '\0' + as_utf16("n1\nn1\nn2\n").substr(2, 17),
                                "n1 slots=2\n" + as_utf16("n2\r\n").substr(2)}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), (Slots{{"n1"}, {"n1"}, {"n2"}})) << text;
  }
}

TEST(ParseHosts, AnIgnoredColumnMayHaveAnyNameOrNone) {
  for (const char* text :
       {"#,host,slots\n1,n1,2\n2,n2,1", "\"#\",\"host\",\"slots\"\n1,n1,2\n2,n2,1",
        "Desk #,host,slots\n3,n1,2\n3,n2,1", "id,# GPUs,host,slots\n1,4,n1,2\n2,4,n2,1",
        "host\t#\nn1\t1\nn1\t2\nn2\t3", "\tHost\nRack #3\tn1\nold\tn1\n\tn2",
        "\"Rack #3\"\nhost\nn1\nn1\nn2", "host,\"slots\n\"\nn1,2\n###\n#N7,4\nn2,1",
        "NodeList\tHostname\nn[1-2]\tn1\nn[1-2]\tn1\nn[1-2]\tn2"}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), (Slots{{"n1"}, {"n1"}, {"n2"}})) << text;
  }
}

TEST(ParseHosts, RefusesANoteThatMayHideCellsOrRows) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"\"old,n2,2\n,n3,2", "is not closed"},
      {"\"old,n2,2\n\"new\",n3,2", "is not closed"},
      {"\"old,n2,2\n19\",n3,2", "line 5, which looks like a row"},
      {"#2,n2,2", "may be a cell or start a comment"},
      {",n2 # was,2", "more cells follow"},
      {"\x1b[31mold,n2,2", "colour code"},
      {std::string("\0\0,n2,2", 7), "zero byte"},
      {std::string("\0\x04,n2,2", 7), "zero byte"},
      {",n2,###", "spreadsheet's error"},
      {",n2,#NV", "spreadsheet's error"},
      {",#SPILL!,2", "spreadsheet's error"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_hosts("note,host,slots\n\"a\nb\",n1,2\n" + mistake.first, "hosts"); },
                FailsSaying("hosts, line 4: ", mistake.second));
  }
}

TEST(ParseHosts, RefusesAnEmptyCellOfSlots) {
  for (const char* text :
       {"host,slots\nn1,2\nn2,\nn3,2", "host,slots\nn1,2\nn2\nn3,2", "host slots\nn1 2\nn2",
        "slots;host\n2;n1\n\"\";n2", "host,slots,note\nn1,2,\nn2, ,off", "host,slots\nn1,2\nn2,# 2",
        "host\tslots\trank\nn1\t2\t0\nn2\t\t2"}) {
    EXPECT_THAT([&] { parse_hosts(text, "hosts"); }, FailsSaying("line 3")) << text;
  }
  EXPECT_THAT([] { parse_hosts("host,slots\nn1,", "hosts"); }, FailsSaying("slots is missing"));
}

TEST(ParseHosts, ReadsNumbersAsGraphsDo) {
  for (const char* text : {"host,port,slots\nn1,\"7,000\",2E+00", "host;port;slots\nn1;7 000;2,00",
                           "host,port,slots\nn1,7.000E+03,+2", "n1:7000 slots=2.0e0"}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), (Slots{{"n1", 7000}, {"n1", 7001}})) << text;
  }
  EXPECT_THAT([] { parse_hosts("host,slots\nn1,1E+01", "hosts"); }, FailsSaying("rounded"));
  EXPECT_THAT([] { parse_hosts("host;slots\nn1;2,000", "hosts"); }, FailsSaying("a fraction"));
}

TEST(ParseHosts, ATitleMayBeAColumnsName) {
  for (const char* text : {"Hosts,\r\nHost,Slots\r\nn1,2", "Hosts\n\nhost;slots\nn1;2",
                           "Hosts, May 2026\nhost,slots\nn1,2", "Nodes,2\nhost,slots\nn1,2",
                           "Hosts\nHost\nn1\nn1", "Exported, 2026-05-01\nhost,note\nn1,a\nn1,b"}) {
    EXPECT_EQ(parse_hosts(text, "hosts"), (Slots{{"n1"}, {"n1"}})) << text;
  }
  EXPECT_THAT([] { parse_hosts("host\nalpha\nhost,slots\nn1,2", "hosts"); }, FailsSaying("line 2"));
  EXPECT_THAT([] { parse_hosts("n0,4\nhost,slots\nn1,2", "hosts"); }, FailsSaying("line 1"));
}

TEST(ParseHosts, ExpandsNodeLists) {
  EXPECT_EQ(parse_hosts("n[1,3] slots=2\ngpu[08-09]:7000", "hosts"),
            (Slots{{"n1"}, {"n1"}, {"n3"}, {"n3"}, {"gpu08", 7000}, {"gpu09", 7000}}));
  EXPECT_EQ(parse_hosts("host,port\nn[1,3],7000", "hosts"), (Slots{{"n1", 7000}, {"n3", 7000}}));
}

TEST(ParseHosts, ReadsWhatOtherLaunchersRead) {
  for (const char* two_slots : {"a max_slots=2", "a slots = 2", "a  slots  =  2 max-slots = 8",
                                "a\na\n", "a,a", "a 2 all.q@a UNDEFINED", "a 2 all.q@a 0,0:0,1"}) {
    EXPECT_EQ(parse_hosts(two_slots, "hosts"), (Slots{{"a"}, {"a"}})) << two_slots;
  }
  EXPECT_EQ(parse_hosts("login\ngpu-[01,07],cpu[1-2]x[5]", "hosts"),
            (Slots{{"login"}, {"gpu-01"}, {"gpu-07"}, {"cpu1x5"}, {"cpu2x5"}}));
  EXPECT_EQ(parse_hosts("10.0.0.1,10.0.0.2,7000", "hosts"),
            (Slots{{"10.0.0.1", 7000}, {"10.0.0.2", 7000}}));
}

TEST(ParseHosts, KeepsWhatSshNeeds) {
  EXPECT_EQ(parse_hosts("Alice@a:7000\nGPU-Box1\nbob@c port=2222\nfd00::1 port=22", "hosts"),
            (Slots{{"a", 7000, "Alice@a"},
                   {"gpu-box1", 0, "GPU-Box1"},
                   {"c", 0, "ssh://bob@c:2222"},
                   {"fd00::1", 0, "ssh://[fd00::1]:22"}}));
}

TEST(ParseHosts, RefusesAMistakeWithItsLine) {
  const std::vector<std::pair<std::string, std::string>> mistakes{
      {"n2:4", "for a count, write slots=N"},
      {"n2:70000", "not a port"},
      {"n2:", "lacks the port"},
      {"n2:7000 7001", "given twice"},
      {"n2 7.000", "not a port"},
      {"n2,#N/A", "#N/A"},
      {"n2,rack1", "\"rack1\" is unexpected"},
      {"-o@n2", "a user's name"},
      {"a$(x)@n2", "a user's name"},
      {"alice@", "the host is missing"},
      {"n2 port=70000", "not a port"},
      {";||host", "a column's name"},
      {"NODELIST", "a column's name"},
      {std::string("n2\0n3", 5), "zero byte"},
      {"n2 slots=0", "number of slots"},
      {"n2 slots=", "slots="},
      {"n2:65535 slots=2", "past 65535"},
      {"n2 n3", "\"n3\" is unexpected"},
      {"n1:7000", "rank 0 has port 7000 of n1"},
      {"10.0.0.256", "not a host name"},
      {"-oproxy", "not a host name"},
      {"n$(x)", "not a host name"},
      {"n[1-", "lacks a ]"},
      {"n2 rank=0", "listed twice"},
      {"n[1-9999] slots=99", "at most 65536 ranks"}};
  for (const auto& mistake : mistakes) {
    EXPECT_THAT([&] { parse_hosts("n1:7000\r\n\r\n" + mistake.first, "my-hosts"); },
                FailsSaying("my-hosts, line 3: ", mistake.second));
  }
  EXPECT_THAT([] { parse_hosts("# none\n", "hosts"); }, FailsSaying("lists no hosts"));
  EXPECT_THAT([] { parse_hosts("rank,host\n1,n1", "hosts"); }, FailsSaying("no line for rank 0"));
  EXPECT_THAT([] { read_hosts_file("/no/such/file"); }, FailsSaying("/no/such/file", "No such"));
}

TEST(ParseHosts, NeverTakesAHostForATitle) {
  EXPECT_THAT([] { parse_hosts("n1:7000\nn2:7000\nhost,port\nn3,7000", "hosts"); },
              FailsSaying("line 3", "header"));
  EXPECT_THAT([] { parse_hosts("n1\nhost\nn3", "hosts"); }, FailsSaying("line 2", "header"));
}

TEST(ParseHosts, NeverTakesATotalForAHost) {
  EXPECT_THAT([] { parse_hosts("host,slots\nn1,2\nn2,2\nTotal,4", "hosts"); },
              FailsSaying("line 4", "not a host"));
  for (const char* text :
       {"host,slots\nn1,2\nn2,2\nTotals,4", "host;slots\nn1;2\nn2;2\nGesamt;4",
        "host,slots\nn1,2\nn2,2\nGrand_Total,4", "\nn1 slots=2\nn2 slots=2\nTotals slots=4",
        "\nn[1-2] slots=2\nn3\nSum slots=5", "\nn1,7000\nn2,7000\nTotal,14000"}) {
    EXPECT_THAT([&] { parse_hosts(text, "hosts"); }, FailsSaying("line 4", "not a host")) << text;
  }
}

TEST(ParseHosts, APlainLineMayNameAHostLikeATotalIfItIsNone) {
  EXPECT_EQ(parse_hosts("anna\nsum\n", "hosts").size(), 2);
  EXPECT_EQ(parse_hosts("anna slots=2\nsum slots=2\n", "hosts").size(), 4);
  EXPECT_EQ(parse_hosts("anna slots=2\nboris slots=2\nsum slots=2\n", "hosts").size(), 6);
}

TEST(ParseHosts, ReadsBackAnyTable) {
  expect_property([] {
    const auto separator = *rc::gen::element<std::string>(",", ";", "\t", " ", ":");
    const auto line_end = *rc::gen::element<std::string>("\n", "\r\n", "\r", " \n\n");
    Slots slots(*rc::gen::inRange(1, 30));
    std::string text = *rc::gen::arbitrary<bool>() || separator == ":"
                           ? ""
                           : fmt::format("Host{}Port{}", separator, line_end);
    std::uint16_t port = 1024;
    for (HostSlot& slot : slots) {
      port += *rc::gen::inRange(1, 2000);
      slot = {fmt::format("node-{}.example", *rc::gen::inRange(0, 5)), port};
      text += fmt::format("{}{}{}{}", slot.host, separator, slot.port, line_end);
    }
    RC_ASSERT(parse_hosts(*rc::gen::arbitrary<bool>() ? text : as_utf16(text), "hosts") == slots);
  });
}

TEST(Split, EmptyTextIsOneEmptyPiece) {
  EXPECT_THAT(bootstrap::split({}, ','), ElementsAre(""));
  EXPECT_THAT(bootstrap::split(",a,", ','), ElementsAre("", "a", ""));
}

TEST(NodeList, ExpandsAsSlurmDoes) {
  EXPECT_THAT(expand_node_list("n[098-100,7],login,r[1-2]c[0-1]-ib"),
              ElementsAre("n098", "n099", "n100", "n7", "login", "r1c0-ib", "r1c1-ib", "r2c0-ib",
                          "r2c1-ib"));
}

TEST(NodeList, RefusesWhatIsMalformedOrHuge) {
  for (const char* list : {"", "a,", "n[", "n]", "n[]", "n[3-1]", "n[a-b]", "n[[1]]",
                           "n[0-4294967295]", "a[0-999]b[0-999]"}) {
    EXPECT_THROW(expand_node_list(list), Exception) << list;
  }
  EXPECT_THAT([] { bootstrap::hosts_from_slurm("n[1-2]", "4(x3)"); }, FailsSaying("2 nodes", "3"));
}

TEST(NodeList, ARangeIsItsNumbersPadded) {
  expect_property([] {
    const int first = *rc::gen::inRange(0, 2000);
    const int last = first + *rc::gen::inRange(0, 200);
    const int width = *rc::gen::inRange(1, 7);
    std::vector<std::string> names;
    for (int i = first; i <= last; ++i) names.push_back(fmt::format("n{:0{}}x", i, width));
    RC_ASSERT(expand_node_list(fmt::format("n[{0:0{2}}-{1:0{2}}]x", first, last, width)) == names);
  });
}

}  // namespace
}  // namespace test
}  // namespace landfall
