"""A mock of the metrics server, so that the real autoscaler decides on a load that the test chooses."""

import contextlib
import json
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import urlsplit

from control_plane import HOST, ControlPlane, Json

PORT = 9001
GROUP, VERSION = "metrics.k8s.io", "v1beta1"
ROOT = f"/apis/{GROUP}/{VERSION}"


class Metrics(ThreadingHTTPServer):
    def __init__(self, plane: ControlPlane) -> None:
        super().__init__((HOST, PORT), Handler)
        self.plane = plane
        # What every pod seems to use.
        self.millicores = 1
        plane.serve_over_tls(self)
        service = {"metadata": {"name": "metrics"}, "spec": {"type": "ExternalName", "externalName": HOST}}
        plane.call("POST", "/api/v1/namespaces/default/services", service)
        spec = {"group": GROUP, "version": VERSION, "groupPriorityMinimum": 100, "versionPriority": 100}
        spec |= {"service": {"namespace": "default", "name": "metrics", "port": PORT}, "insecureSkipTLSVerify": True}
        registration = {"metadata": {"name": f"{VERSION}.{GROUP}"}, "spec": spec}
        plane.call("POST", "/apis/apiregistration.k8s.io/v1/apiservices", registration)

    def page(self, path: str, query: str) -> Json:
        if path == ROOT:
            pods = {"name": "pods", "singularName": "", "namespaced": True, "kind": "PodMetrics", "verbs": ["list"]}
            return {"kind": "APIResourceList", "groupVersion": f"{GROUP}/{VERSION}", "resources": [pods]}
        if not path.startswith(f"{ROOT}/namespaces/"):
            return None
        sample = {
            "timestamp": time.strftime("%FT%TZ", time.gmtime()),
            "window": "1s",
            "containers": [{"name": "tallow", "usage": {"cpu": f"{self.millicores}m"}}],
        }
        selected = self.plane.items(f"/api/v1{path.removeprefix(ROOT)}?{query}")
        items = [{"metadata": {"name": pod["metadata"]["name"]}, **sample} for pod in selected]
        return {"kind": "PodMetricsList", "apiVersion": f"{GROUP}/{VERSION}", "items": items}


class Handler(BaseHTTPRequestHandler):
    server: Metrics

    def log_message(self, format: str, *args: object) -> None:
        pass

    def handle(self) -> None:
        with contextlib.suppress(OSError):
            super().handle()

    def do_GET(self) -> None:
        url = urlsplit(self.path)
        page = self.server.page(url.path, url.query)
        self.send_response(200 if page else 404)
        self.send_header("Content-Type", "application/json")
        self.end_headers()
        self.wfile.write(json.dumps(page or {}).encode())
