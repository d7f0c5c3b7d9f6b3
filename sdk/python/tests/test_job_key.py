import json
from pathlib import Path

from keelson.queues import _job_key


def test_a_job_has_the_key_of_the_vectors():
    jobs = json.loads((Path(__file__).parents[2] / "conformance/testdata/vectors.json").read_bytes())["jobs"]
    assert [_job_key(job["namespace"], job["id"], job["pushedAtMs"]) for job in jobs] == [job["key"] for job in jobs]
