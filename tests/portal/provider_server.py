"""An OpenID Connect provider on loopback: Django OAuth Toolkit, which shares no code with the portal's client.

It checks the client's secret, redirect URI and PKCE. Its login page accepts any name, and /id-token signs the claims
of its query. The program prints its port.
"""

import sys
import time
from wsgiref.simple_server import make_server

import django
from cryptography.hazmat.primitives import serialization
from cryptography.hazmat.primitives.asymmetric import rsa
from django.conf import settings

LOGIN_PAGE = '<form method="post"><input name="subject" placeholder="sub"><button>Authorize</button></form>'

urlpatterns = []


def configure_django(database_path):
    key = rsa.generate_private_key(65537, 2048).private_bytes(
        serialization.Encoding.PEM, serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    )
    settings.configure(
        SECRET_KEY="provider",
        ALLOWED_HOSTS=["127.0.0.1"],
        ROOT_URLCONF=__name__,
        LOGIN_URL="/login",
        PASSWORD_HASHERS=["django.contrib.auth.hashers.MD5PasswordHasher"],
        DATABASES={"default": {"ENGINE": "django.db.backends.sqlite3", "NAME": database_path}},
        INSTALLED_APPS=[
            *(f"django.contrib.{name}" for name in ("auth", "contenttypes", "sessions")),
            "oauth2_provider",
        ],
        MIDDLEWARE=[
            "django.contrib.sessions.middleware.SessionMiddleware",
            "django.contrib.auth.middleware.AuthenticationMiddleware",
        ],
        OAUTH2_PROVIDER={
            "OIDC_ENABLED": True,
            "OIDC_RSA_PRIVATE_KEY": key.decode(),
            "OAUTH2_VALIDATOR_CLASS": f"{__name__}.Validator",
            "SCOPES": {"openid": "", "email": ""},
        },
    )
    django.setup()


if __name__ == "__main__":
    configure_django(sys.argv[1])

    from socketserver import ThreadingMixIn
    from wsgiref.simple_server import WSGIServer

    from django.contrib.auth import login, models
    from django.core.management import call_command
    from django.core.wsgi import get_wsgi_application
    from django.http import HttpResponse, HttpResponseRedirect
    from django.urls import include, path
    from jwcrypto.jwt import JWT
    from oauth2_provider.models import Application
    from oauth2_provider.oauth2_validators import OAuth2Validator

    class Validator(OAuth2Validator):
        def get_additional_claims(self, request):
            name = request.user.username
            return {"sub": name, "email": f"{name}@example.org", "email_verified": name == "ada"}

    class Server(ThreadingMixIn, WSGIServer):
        daemon_threads = True

    def log_in(request):
        if request.method == "GET":
            return HttpResponse(LOGIN_PAGE)
        login(request, models.User.objects.get_or_create(username=request.POST["subject"])[0])
        return HttpResponseRedirect(request.GET["next"])

    def sign_claims(request):
        key, now = Application.objects.get().jwk_key, int(time.time())
        claims = {"iss": f"http://{request.get_host()}/o", "aud": "run", "iat": now - 1800, "exp": now - 1500}
        token = JWT(header={"alg": "RS256", "kid": key.thumbprint()}, claims=claims | request.GET.dict())
        token.make_signed_token(key)
        return HttpResponse(token.serialize())

    urlpatterns += [path("id-token", sign_claims)]
    urlpatterns += [path("login", log_in), path("o/", include("oauth2_provider.urls", namespace="oauth2_provider"))]
    call_command("migrate", verbosity=0)
    Application.objects.create(
        client_id="run",
        client_secret="client-secret",
        client_type="confidential",
        authorization_grant_type="authorization-code",
        redirect_uris="http://127.0.0.1/signup/callback",  # RFC 8252 allows any port of a loopback address.
        algorithm="RS256",
        skip_authorization=True,
    )
    server = make_server("127.0.0.1", 0, get_wsgi_application(), Server)
    print(server.server_port, flush=True)
    server.serve_forever()
