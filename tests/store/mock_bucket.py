"""An S3 service on loopback that has no DeleteObjects, and that keeps each deleted object as a noncurrent version."""

import contextlib
import threading
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer

from swarmpipe.store.s3 import S3Store


class Handler(BaseHTTPRequestHandler):
    def do_PUT(self):
        self.server.objects[self.path] = self.rfile.read(int(self.headers["Content-Length"]))
        self.send_reply(200)

    def do_GET(self):
        data = self.server.objects.get(self.path)
        self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>") if data is None else self.send_reply(200, data)

    def do_DELETE(self):
        path, _, query = self.path.partition("?")
        if (data := self.server.objects.pop(path, None)) is None:
            return self.send_reply(404, b"<Error><Code>NoSuchKey</Code></Error>")
        if "versionId=1" not in query:
            self.server.noncurrent_objects[path] = data
        return self.send_reply(204)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.send_reply(400, b"<Error><Code>NotImplemented</Code></Error>")

    def send_reply(self, status, body=b""):
        self.send_response(status)
        headers = {"ETag": '"1"', "x-amz-version-id": "1", "Last-Modified": self.date_time_string()}
        for name, value in (headers | {"Content-Length": str(len(body))}).items():
            self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


@contextlib.contextmanager
def open_mock_store():
    """Yield an S3Store, and the server with its objects."""
    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.objects, server.noncurrent_objects = {}, {}
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        environment = {"AWS_ACCESS_KEY_ID": "id", "AWS_SECRET_ACCESS_KEY": "secret", "AWS_REGION": "us-east-1"}
        environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{server.server_port}"
        try:
            yield S3Store("s3://bucket/run", environment), server
        finally:
            server.shutdown()
