import re

import pytest

from swarmpipe.operations.invite_table import read_invite_table
from swarmpipe.runtime.errors import UserError

TABLE = 'account,max_nodes,note\nada,2,"a, b"\nzoë,,c\n'


def read_rows(tmp_path, content, encoding="utf-8"):
    (tmp_path / "table.csv").write_bytes(content if isinstance(content, bytes) else content.encode())
    return [(row.account, row.max_node_count) for row in read_invite_table(tmp_path / "table.csv", encoding, 4).rows]


@pytest.mark.parametrize(
    "content",
    [
        TABLE,
        "\ufeff" + TABLE.replace("\n", "\r\n"),
        "sep=;\n" + TABLE.replace(",", ";"),
        TABLE.replace(",", "\t"),
        "Volunteers, spring\n\n" + TABLE + ",,\n\n",
        "Note, Max Nodes , ACCOUNT\nx, 2.0, ada \ny,,zoe\u0308",
        "account,max_nodes\nada,2,\naccount,max_nodes\nzoë\n",
    ],
)
def test_tables_as_spreadsheets_save_them_give_the_same_rows(tmp_path, content):
    assert read_rows(tmp_path, content) == [("ada", 2), ("zoë", 4)]


def test_other_encoding_needs_the_option(tmp_path):
    assert read_rows(tmp_path, TABLE.encode("cp1252"), "cp1252") == [("ada", 2), ("zoë", 4)]
    with pytest.raises(UserError, match="set --encoding"):
        read_rows(tmp_path, TABLE.encode("cp1252"))


@pytest.mark.parametrize(
    ("content", "message"),
    [
        ("ada,2\n", "no row has a column named account"),
        ("account\n", "no row below its header"),
        ("account,account\na,b\n", "2 columns named account"),
        ("account,invite\na,b\n", "1 columns named invite"),
        (TABLE + "Ada,1\n", "line 4: account='Ada' repeats line 2"),
        (TABLE + ",1\n", "line 4: account=''"),
        (TABLE + "bob,1.000\n", "line 4: max_nodes='1.000'"),
        (TABLE + "Total,6\n", "line 4: .* looks like a total"),
        (TABLE + "bob,0\n", "line 4: max_nodes='0'"),
        (TABLE + "Doe, Jo,1,x\n", "line 4: 4 cells"),
        ("account\nDoe, Jo\n", "line 2: 2 cells"),
        (TABLE + '"bob,1\neve,1\n', "invalid CSV after line 3"),
    ],
)
def test_invalid_table_names_its_line(tmp_path, content, message):
    with pytest.raises(UserError, match=message):
        read_rows(tmp_path, content)


@pytest.mark.parametrize(
    "account",
    ["1.23457E+17", "1,23457E+17", "123456789012345000", "#NAME?", "#N/A", "#DIV/0!", "1-Mar", "1/2/2027", "TRUE"],
)
def test_account_that_a_spreadsheet_converted_is_refused_unless_it_is_escaped(tmp_path, account):
    with pytest.raises(UserError, match=f"line 3: account='{re.escape(account)}' looks like .* a spreadsheet saved"):
        read_rows(tmp_path, f'account\nada\n"{account}"\n')
    assert read_rows(tmp_path, f'account\n"\'{account}"\n') == [(account, 4)]


def test_output_cells_escape_the_accounts_that_a_spreadsheet_would_convert(tmp_path):
    (path := tmp_path / "table.csv").write_text("account\n123456789012345678\n007\n#team\nada\n")
    assert [(row.account, *row.cells) for row in read_invite_table(path, "utf-8", 4).rows] == [
        ("123456789012345678", "'123456789012345678"),
        ("007", "'007"),
        ("#team", "'#team"),
        ("ada", "ada"),
    ]
