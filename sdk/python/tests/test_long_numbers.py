import math
import random
import struct
from dataclasses import dataclass, make_dataclass
from decimal import Decimal
from typing import Any

import pydantic
import pytest
from conftest import await_block, flow, refused, working

import keelson
from keelson._values import Values


def model(hint, **config):
    return pydantic.create_model("Loan", __config__=config, rate=(hint, ...))


def read(values, number):
    return values.decode(f'{{"rate":{number}}}'.encode()).rate


def test_a_long_number_does_not_make_a_value_the_next_type_of_its_union():
    unpaid = pydantic.create_model("Unpaid", note=(str, ""))
    for hint, stored in (model(float) | unpaid, '{"rate":%s}'), (dict[str, model(float)] | dict[str, unpaid], '{"a":{"rate":%s}}'):
        assert "Loan" in repr(Values(hint).decode((stored % "1.5").encode()))
        with pytest.raises(keelson.DecodeError, match="cannot hold"):
            Values(hint).decode((stored % "1.00000000000000000001").encode())


def test_nor_of_a_union_of_dataclasses():
    paid, unpaid = make_dataclass("Paid", [("amount", float)]), make_dataclass("Unpaid", [("note", str, "")])
    with pytest.raises(keelson.DecodeError, match="cannot hold"):
        Values(paid | unpaid).decode(b'{"amount":9007199254740993}')


def test_a_later_type_of_a_union_may_hold_a_long_number():
    assert str(read(Values(model(float) | model(Decimal)), "1.00000000000000000001")) == "1.00000000000000000001"
    assert Values(list[float] | list[int]).decode(b"[9007199254740993]") == [9007199254740993]


def test_a_model_reads_every_spelling_of_a_float_and_no_number_beside_one():
    rng, values = random.Random(1), Values(model(float))
    for _ in range(1500):
        any_bits = struct.unpack("d", rng.randbytes(8))[0]
        number = rng.choice([any_bits, rng.randrange(1, 10**9) / 100, -rng.random(), 2.0 ** rng.randrange(-1074, 1024)])
        if not math.isfinite(number):
            continue
        digits = rng.randrange(17, 120)
        for spelling in repr(number), f"{number:.17g}", f"{number:.15e}", f"{number:.{digits}E}", str(Decimal(number)):
            assert read(values, spelling) == float(spelling), spelling
        mantissa, exponent = f"{number:.{digits + 2}e}".split("e")
        with pytest.raises(keelson.DecodeError, match="cannot hold"):
            read(values, f"{mantissa[:-1]}{'7' if mantissa[-1] < '5' else '2'}e{exponent}")


@pytest.mark.parametrize("number", ["9.300000000000001", "0.10000000000000001", "1000000000000000.2", "1000000000000000.3", "0e-999"])
def test_a_model_reads_a_float_however_it_was_rounded(number):
    assert read(Values(model(float)), number) == float(number)


@pytest.mark.parametrize(
    ("hint", "number"),
    [
        *((hint, "1.00000000000000000001") for hint in (float, Any, int, float | Decimal)),
        (float, "9007199254740993"),
        (float, "1e-400"),
        (dict[str, list[float]], '{"a":[1,1.00000000000000000001]}'),
    ],
)
def test_a_model_does_not_read_a_number_that_it_would_round(hint, number):
    with pytest.raises(keelson.DecodeError, match="cannot hold"):
        read(Values(model(hint)), number)


def test_only_a_number_that_the_model_takes_is_refused():
    stored = b'{"rate":1.0,"fee":1.00000000000000000001}'
    assert Values(model(float)).decode(stored).rate == 1
    assert read(Values(model(int)), "9007199254740993") == 9007199254740993
    with pytest.raises(keelson.DecodeError, match="fee: a float cannot hold"):
        Values(model(float, extra="allow")).decode(stored)
    with pytest.raises(keelson.DecodeError):
        Values(int).decode(b"1.00000000000000000001")


def test_a_skipped_field_with_the_same_float_does_not_hide_a_rounding():
    with pytest.raises(keelson.DecodeError, match="cannot hold"):
        Values(model(float)).decode(b'{"rate":1.00000000000000000001,"skipped":1}')


blobs, precise = keelson.Keys("{r}/", bytes), b'{"rate":0.1000000000000000001}'


async def test_a_type_that_rounds_in_its_own_code_may_not_put_over_the_number_whatever_the_edit(client):
    @dataclass
    class Loan:
        rate: float

        def __post_init__(self):
            self.rate += 0

    loans, version = keelson.Keys("{r}/", Loan), await blobs.put(client, "k", precise)
    for loan in await loans.get(client, "k"), Loan(2):
        with refused("invalid", 'would erase its field "rate"'):
            await loans.put(client, "k", loan, if_version=version)
    await loans.put(client, "k", Loan(2), if_version=version, dropping=["rate"])


async def test_such_a_number_blocks_a_run_and_fails_no_step(client):
    async def get(tx):
        await keelson.Keys("{r}/", model(float)).get(tx, "k")

    await blobs.put(client, "k", precise)
    await flow.start(client, "r", None)
    async with working(client, lambda run: run.commit("read", get, max_attempts=1)):
        await await_block(client, "cannot hold")
