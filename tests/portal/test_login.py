"""The portal's pages against providers that differ from the usual one, and against a leader that does not answer."""

import asyncio
import contextlib
import re
import time
from types import SimpleNamespace

import aiohttp
import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer
from joserfc import jwt
from joserfc.jwk import RSAKey
from yarl import URL

from swarmpipe.config.lab import SignupSettings
from swarmpipe.operations.portal_messages import PublicView, SignupResult
from swarmpipe.portal.signup_pages import SignupPages
from swarmpipe.runtime.errors import UnavailableError

KEYS = [RSAKey.generate_key(2048) for _ in range(2)]  # without kid
EMAIL = "ada@example.org"


class Site:
    """The provider, the portal's pages and a mock of the lab. A valid code is the nonce of its login."""

    def __init__(self):
        self.signing_key = self.published_key = KEYS[0]
        self.claims, self.userinfo, self.method = {}, {}, "client_secret_basic"
        self.invalid_codes, self.refusal_event = [], asyncio.Event()
        self.logins, self.is_leader_down = [], False

    async def answer_provider_request(self, request):
        match request.match_info["name"]:
            case "keys":
                return web.json_response({"keys": [self.published_key.as_dict(private=False)]})
            case "userinfo":
                return web.json_response({"sub": "ada"} | self.userinfo)
            case "token":
                return await self.issue_token(await request.post())
        names = {"authorization_endpoint": "a", "token_endpoint": "token", "userinfo_endpoint": "userinfo"}
        metadata = {key: f"{self.issuer}/{name}" for key, name in (names | {"jwks_uri": "keys"}).items()}
        return web.json_response(
            metadata | {"issuer": self.issuer, "token_endpoint_auth_methods_supported": [self.method]}
        )

    async def issue_token(self, form):
        if form["code"] == "invalid":
            self.invalid_codes.append(form["code"])
            await self.refusal_event.wait()
        if form["code"] == "invalid" or ("client_secret" in form) != (self.method == "client_secret_post"):
            return web.json_response({"error": "invalid_grant"}, status=400)
        now = int(time.time())
        claims = {"iss": self.issuer, "aud": "run", "sub": "ada", "nonce": form["code"], "iat": now, "exp": now + 600}
        id_token = jwt.encode({"alg": "RS256"}, claims | self.claims, self.signing_key)
        return web.json_response({"access_token": "token", "token_type": "Bearer", "id_token": id_token})

    async def request_invite(self, login, *_):
        self.logins.append(login)
        if self.is_leader_down:
            raise UnavailableError("the leader did not answer")
        return SignupResult(account="ada"), "invite"

    @contextlib.asynccontextmanager
    async def serve_pages(self):
        lab = SimpleNamespace(get_view=lambda: PublicView(b"", settings, self.url), request_invite=self.request_invite)
        application = web.Application()
        application.add_routes(SignupPages(lab, "secret", print, lambda: True).list_routes())
        application.router.add_route("*", "/provider/{name:.*}", self.answer_provider_request)
        async with TestServer(application) as server, contextlib.AsyncExitStack() as self.stack:
            self.url, self.issuer = str(server.make_url("")), str(server.make_url("/provider"))
            settings = SignupSettings(issuer=self.issuer, client_id="run", public_url=self.url, terms="terms")
            yield

    async def start_login(self, **query):
        """Return a new visitor's session, and the URL to which the provider redirects it."""
        session = await self.stack.enter_async_context(aiohttp.ClientSession(cookie_jar=aiohttp.CookieJar(unsafe=True)))
        async with session.get(f"{self.url}/signup", allow_redirects=False) as response:
            values = URL(response.headers["Location"]).query
        return session, URL(f"{self.url}/signup/callback") % (
            {"state": values["state"], "code": values["nonce"]} | query
        )

    async def sign_up(self, **query):
        """Return the status of the last page."""
        session, url = await self.start_login(**query)
        if (response := await session.get(url)).status == 200:
            form = re.findall(r'name="(form_token|accepted_terms)" value="(.*?)"', await response.text())
            response = await session.post(response.url, data=dict(form))
        return response.status


def run_scenario(scenario):
    async def serve_scenario():
        async with (site := Site()).serve_pages():
            await scenario(site)

    asyncio.run(serve_scenario())


@pytest.mark.parametrize(
    ("claims", "userinfo", "expected"),
    [
        ({"email": EMAIL, "email_verified": "true"}, {}, EMAIL),
        ({"email": EMAIL}, {"email": EMAIL, "email_verified": True}, EMAIL),
        ({"email": EMAIL, "email_verified": "false"}, {}, ""),
        ({"email": EMAIL}, {"email_verified": True}, ""),
    ],
)
def test_verified_address_is_read_wherever_the_provider_puts_it(claims, userinfo, expected):
    async def scenario(site):
        site.claims, site.userinfo = claims, userinfo
        assert await site.sign_up() == 200 and site.logins[0].identity.email == expected

    run_scenario(scenario)


def test_only_the_currently_published_key_is_accepted():
    async def scenario(site):
        statuses = []
        for site.published_key, site.signing_key in [(KEYS[0], KEYS[0]), (KEYS[1], KEYS[0]), (KEYS[1], KEYS[1])]:
            statuses.append(await site.sign_up())
        assert statuses == [200, 502, 200]

    run_scenario(scenario)


def test_provider_may_require_the_secret_in_the_form():
    async def scenario(site):
        site.method = "client_secret_post"
        assert await site.sign_up() == 200

    run_scenario(scenario)


@pytest.mark.parametrize(("cookie_count", "repetition_count"), [(1, 40), (40, 1)])
def test_invalid_callbacks_reach_the_provider_once_and_delay_no_other_login(cookie_count, repetition_count):
    async def scenario(site):
        attempts = [await site.start_login(code="invalid") for _ in range(cookie_count)]
        responses = asyncio.gather(*(session.get(url) for session, url in attempts * repetition_count))
        while len(site.invalid_codes) < min(cookie_count, 16):
            await asyncio.sleep(0.01)
        assert await site.sign_up() == 200 and not responses.done()
        site.refusal_event.set()
        assert all(response.status >= 400 for response in await responses)
        assert len(site.invalid_codes) == cookie_count

    run_scenario(scenario)


def test_login_after_an_unanswered_request_asks_for_the_same_invite():
    async def scenario(site):
        statuses = []
        for site.is_leader_down in (True, False, False):
            statuses.append(await site.sign_up())
        assert statuses == [503, 200, 200] and site.logins[0] == site.logins[1] != site.logins[2]

    run_scenario(scenario)


def test_cancelled_login_is_no_failure_of_the_provider():
    async def scenario(site):
        assert await site.sign_up(error="access_denied") == 403

    run_scenario(scenario)
