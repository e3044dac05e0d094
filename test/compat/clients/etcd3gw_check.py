"""What users of etcd3gw do with it. The argument is the URL of an empty cluster."""
import sys
from urllib.parse import urlsplit

from etcd3gw.client import Etcd3Client

url = urlsplit(sys.argv[1])
client = Etcd3Client(url.hostname, url.port, api_path="/v3/")

assert len(client.members()) == 3
assert client.status()["version"].startswith("3.7.")

assert client.create("/a", "1") and not client.create("/a", "2")
assert client.replace("/a", "1", "3")
assert client.get("/a") == [b"3"]
event = client.watch_once("/a", timeout=60, start_revision=3)
assert event["kv"]["value"] == b"3", event

lease = client.lease(600)
client.put("/held", "x", lease=lease)
assert lease.refresh() == 600 and lease.keys() == [b"/held"]
lease.revoke()
assert client.get("/held") == []

with client.lock("mutex") as lock:
    assert lock.is_acquired() and not client.lock("mutex").acquire()
