"""Shows one behaviour of a Python client, and prints what its caller saw. Arguments: the case, and the HOST:PORT of an empty cluster."""

import os
import queue
import socket
import sys
import threading

import etcd3
from etcd3gw.client import Etcd3Client

HOST, PORT = sys.argv[2].split(":")


def background(function, *args):
    threading.Thread(target=function, args=args, daemon=True).start()


def next_of(seen, seconds=30):
    try:
        return seen.get(timeout=seconds)
    except queue.Empty:
        return "nothing"


def gateway(user=None, host=HOST, port=PORT):
    client = Etcd3Client(host=host, port=port, api_path="/v3/")
    if user:
        client.session.headers["Authorization"] = call(client, "/auth/authenticate", name=user, password=user)["token"]
    return client


def call(client, path, **body):
    return client.post(client.get_url(path), json=body)


def enable_auth():
    """Returns root's client. alice may read the key a, and no other."""
    admin = gateway()
    for name in "root", "alice":
        call(admin, "/auth/user/add", name=name, password=name)
        call(admin, "/auth/role/add", name=name)
        call(admin, "/auth/user/grant", user=name, role=name)
    call(admin, "/auth/role/grant", name="alice", perm={"key": "YQ=="})
    call(admin, "/auth/enable")
    return gateway("root")


class Relay:
    """Passes connections on to the server. It can hold the answers up, or break the connections."""

    def __init__(self):
        self.listener = socket.create_server(("127.0.0.1", 0))
        self.host, self.port = self.listener.getsockname()
        self.clients, self.answering = [], threading.Event()
        self.answering.set()
        background(self.accept)

    def accept(self):
        while True:
            client, server = self.listener.accept()[0], socket.create_connection((HOST, PORT))
            self.clients.append(client)
            background(self.copy, client, server, lambda: None)
            background(self.copy, server, client, self.answering.wait)

    def copy(self, source, sink, wait):
        try:
            while data := source.recv(65536):
                wait()
                sink.sendall(data)
        except OSError:
            pass  # the connection has been broken

    def hang_up(self):
        for client in self.clients:
            client.shutdown(socket.SHUT_RDWR)


def watch_by_gateway(client, key, **options):
    """Returns a queue of all that the caller of python3-etcd3gw is told."""
    seen, events = queue.Queue(), client.watch(key, **options)[0]

    def read():
        try:
            for event in events:
                seen.put("an event of " + event["kv"]["key"].decode())
        finally:
            seen.put("the end")

    background(read)
    return seen


def watch_by_grpc(client, key):
    """Returns a queue of all that the caller of python3-etcd3 is told."""
    seen = queue.Queue()
    client.add_watch_callback(key, lambda r: seen.put("an error" if isinstance(r, Exception) else "an event of " + r.events[0].key.decode()))
    return seen


def after_a_put(writer, key, seen):
    """Returns what a watch is told of a put, allowing it two seconds more than a sound watch takes."""
    sound = watch_by_gateway(writer, key)
    writer.put(key, "")
    assert next_of(sound) == "an event of " + key
    return next_of(seen, 2)


def alice_with_a_watch():
    client = etcd3.client(HOST, PORT, user="alice", password="alice", timeout=30)
    client.watcher._credentials = None  # gRPC refuses these without TLS, and the token goes as metadata too
    watch_by_grpc(client, "a")
    return client


def grpc_late_answer():
    relay = Relay()
    client = etcd3.client(relay.host, relay.port, timeout=30)
    watch_by_grpc(client, "first")
    relay.answering.clear()
    client.watcher.timeout = 2
    try:
        watch_by_grpc(client, "a")
    except etcd3.exceptions.WatchTimedOut:
        client.watcher.timeout = 30
    threading.Timer(1, relay.answering.set).start()
    return after_a_put(gateway(), "a", watch_by_grpc(client, "b"))


def grpc_missing_right():
    root = enable_auth()
    return after_a_put(root, "b", watch_by_grpc(alice_with_a_watch(), "b"))


def grpc_stale_token():
    root, alice = enable_auth(), alice_with_a_watch()
    call(root, "/auth/user/changepw", name="alice", password="new")
    return after_a_put(root, "a", watch_by_grpc(alice, "a"))


def grpc_lost_right():
    root = enable_auth()
    call(root, "/auth/role/grant", name="alice", perm={"key": "Yg=="})
    seen = watch_by_grpc(alice_with_a_watch(), "b")
    call(root, "/auth/role/revoke", role="alice", key="Yg==")
    return after_a_put(root, "b", seen)


def gateway_compacted():
    client = gateway()
    for _ in range(4):
        client.put("a", "")
    call(client, "/kv/compaction", revision=4)
    return after_a_put(client, "a", watch_by_gateway(client, "a", start_revision=2))


def gateway_missing_right():
    root = enable_auth()
    return after_a_put(root, "b", watch_by_gateway(gateway("alice"), "b"))


def gateway_broken_connection():
    relay = Relay()
    seen = watch_by_gateway(gateway(host=relay.host, port=relay.port), "a")
    relay.hang_up()
    return after_a_put(gateway(), "a", seen)


def gateway_another_history():
    return after_a_put(gateway(), "a", watch_by_gateway(gateway(), "a", start_revision=31852171204816))


def gateway_new_password():
    root = enable_auth()
    seen = watch_by_gateway(gateway("alice"), "a")
    call(root, "/auth/user/changepw", name="alice", password="new")
    return after_a_put(root, "a", seen)


try:
    print(globals()[sys.argv[1]](), flush=True)
except Exception as e:
    print("an exception:", repr(e), flush=True)
os._exit(0)  # the clients' threads never end
