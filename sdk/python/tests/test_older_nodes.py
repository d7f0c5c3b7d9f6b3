from types import SimpleNamespace

import pytest

from keelson._attempt import Attempt


@pytest.mark.parametrize(("format", "waited_us"), [(9, 0), (12, 500_000)])
def test_a_node_is_told_of_waits_only_if_it_knows_that_field(format, waited_us):
    sent = {}
    Attempt._send_waits(SimpleNamespace(_link=SimpleNamespace(format=format), _waited=0.5, _waits=1, _send=sent.update))
    assert sent == {"held_up": True, "waited_us": waited_us}
