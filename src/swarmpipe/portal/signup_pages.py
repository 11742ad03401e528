"""The pages of a signup: login, terms, invite. Sessions are only in memory, so a restart needs a new login."""

import asyncio
import hmac
import secrets
import time
from collections.abc import Awaitable, Callable, Mapping
from dataclasses import dataclass, field
from importlib.resources import files
from typing import TypeVar
from urllib.parse import urlsplit

import jinja2
import msgspec
from aiohttp import web
from cryptography.fernet import Fernet, InvalidToken

from swarmpipe.config.lab import SignupSettings
from swarmpipe.dashboard.install_commands import list_install_commands
from swarmpipe.operations.portal_messages import LoginError
from swarmpipe.portal.lab_client import SIGNUP_TIMEOUT_S, LabClient
from swarmpipe.portal.login import CALLBACK_PATH, Login, LoginAttempt, Provider
from swarmpipe.protocol.account_names import MAX_ACCOUNT_LENGTH, find_account_name_rejection
from swarmpipe.runlog.signups import derive_account, hash_terms
from swarmpipe.runtime.errors import UnavailableError, UserError

COOKIE_NAME = "swarmpipe-signup"
SESSION_TIMEOUT_S = 3600
MAX_SESSION_COUNT = 10_000
FORM_PATH = "signup/terms"
INVITE_PATH = "signup/invite"

T = TypeVar("T")
Handler = Callable[[web.Request], Awaitable[web.Response]]


class SessionCookie(msgspec.Struct, frozen=True):
    account: str
    form_token: str


@dataclass
class Session:
    """An account's way to one invite. Every login continues it until that invite has been shown."""

    login: Login
    form_token: str = field(default_factory=secrets.token_urlsafe)
    lock: asyncio.Lock = field(default_factory=asyncio.Lock)
    is_unanswered: bool = False  # The log may have the invite of login, so no later login replaces that.
    invite_values: dict[str, object] = field(default_factory=dict)  # for the page with the invite


class SignupPages:
    def __init__(
        self, lab: LabClient, client_secret: str, report: Callable[[str], None], has_release: Callable[[], bool]
    ) -> None:
        self._has_release = has_release
        self._lab = lab
        self._client_secret = client_secret
        self._report = report
        self._provider: Provider | None = None
        self._sessions: dict[str, Session] = {}  # by account, in the order of the latest logins
        self._cipher = Fernet(Fernet.generate_key())
        source = files(__package__).joinpath("signup.html").read_text("utf-8")
        self._template = jinja2.Environment(autoescape=True).from_string(source)

    def list_routes(self) -> list[web.RouteDef]:
        return [
            web.get("/signup", self._report_errors(self._start_login)),
            web.get(f"/{CALLBACK_PATH}", self._report_errors(self._finish_login)),
            web.get(f"/{FORM_PATH}", self._report_errors(self._send_form)),
            web.post(f"/{FORM_PATH}", self._report_errors(self._submit_form)),
            web.get(f"/{INVITE_PATH}", self._report_errors(self._send_invite)),
        ]

    async def _start_login(self, request: web.Request) -> web.Response:
        url, attempt = await self._get_provider().start_login()
        return self._create_redirect(url, attempt)

    async def _finish_login(self, request: web.Request) -> web.Response:
        attempt = self._read_cookie(request, LoginAttempt)
        _check_token(request.query.get("state"), attempt.state)
        login = await self._get_provider().finish_login(attempt, request.query)
        account = derive_account(login.identity.issuer, login.identity.subject)
        session = self._sessions.pop(account, None)
        if session is None or session.invite_values:
            session = Session(login)
        elif not session.is_unanswered:
            session.login = login
        self._sessions[account] = session
        if len(self._sessions) > MAX_SESSION_COUNT:
            del self._sessions[next(iter(self._sessions))]
        if not login.identity.email:
            self._report(f"the provider sent no verified email address for account {account}")
        url = self._get_settings().get_url(FORM_PATH)
        return self._create_redirect(url, SessionCookie(account, session.form_token))

    async def _send_form(
        self, request: web.Request, error: str = "", form: Mapping[str, object] | None = None
    ) -> web.Response:
        session, terms = self._get_session(request), self._get_settings().terms
        values = {"terms": terms, "terms_digest": hash_terms(terms).hex(), "max_name_length": MAX_ACCOUNT_LENGTH}
        status = 400 if error else 200
        return self._render_page(request, status, session=session, form_error=error, form=form or {}, **values)

    async def _submit_form(self, request: web.Request) -> web.Response:
        session, digest = self._get_session(request), hash_terms(self._get_settings().terms)
        try:
            form = await request.post()
        except (ValueError, LookupError) as error:  # an invalid or unknown encoding
            raise UserError("The form is damaged.") from error
        _check_token(form.get("form_token"), session.form_token)
        public_name = str(form.get("public_name", "")).strip()
        if form.get("accepted_terms") != digest.hex():
            return await self._send_form(request, "Please read and accept the current terms.", form)
        if public_name and (len(public_name) > MAX_ACCOUNT_LENGTH or find_account_name_rejection(public_name)):
            return await self._send_form(request, f"A name has 1 to {MAX_ACCOUNT_LENGTH} printable characters.", form)
        download_url = self._lab.get_view().download_url
        is_self_hosted = download_url == self._get_settings().get_url("releases")
        async with asyncio.timeout(SIGNUP_TIMEOUT_S), session.lock:  # A second click waits for the first.
            if not session.invite_values:
                session.is_unanswered = True
                result, invite = await self._lab.request_invite(
                    session.login, digest, public_name, "lost_invite" in form
                )
                session.is_unanswered = False
                if result.rejection:
                    raise UserError(result.rejection)
                if result.waiting_position:
                    unix_time = result.admission_unix_time
                    date = unix_time and time.strftime("%Y-%m-%d", time.gmtime(unix_time))
                    return self._render_page(request, 200, result=result, admission_date=date)
                commands = list_install_commands(download_url, invite)
                session.invite_values = {
                    "result": result,
                    "invite": invite,
                    "commands": commands,
                    "is_self_hosted": is_self_hosted,
                }
        return web.Response(status=303, headers={"Location": f"../{INVITE_PATH}"})

    async def _send_invite(self, request: web.Request) -> web.Response:
        if not (values := self._get_session(request).invite_values):
            return await self._send_form(request)
        return self._render_page(request, 200, has_release=self._has_release(), **values)

    def _report_errors(self, handler: Handler) -> Handler:
        async def handle_request(request: web.Request) -> web.Response:
            try:
                return await handler(request)
            except UserError as error:
                return self._render_page(request, 403, error=str(error))
            except LoginError as error:
                self._report(f"a login failed: {error}")
                return self._render_page(request, 502, error="The login did not succeed. Please try again.")
            except (UnavailableError, TimeoutError):
                return self._render_page(request, 503, error="The run is busy or down. Please try again in a minute.")

        return handle_request

    def _get_settings(self) -> SignupSettings:
        if (settings := self._lab.get_view().signup) is None:
            raise UserError("This run has no signup. Its page names the operator, who sends invites.")
        return settings

    def _get_provider(self) -> Provider:
        settings = self._get_settings()
        if self._provider is None or self._provider.settings != settings:
            self._provider = Provider(settings, self._client_secret)
        return self._provider

    def _get_session(self, request: web.Request) -> Session:
        cookie = self._read_cookie(request, SessionCookie)
        if (session := self._sessions.get(cookie.account)) is None or session.form_token != cookie.form_token:
            raise UserError("Your login has expired, or a later one has replaced it. Please start again.")
        return session

    def _read_cookie(self, request: web.Request, value_type: type[T]) -> T:
        try:
            data = self._cipher.decrypt(request.cookies.get(COOKIE_NAME, ""), SESSION_TIMEOUT_S)
            return msgspec.json.decode(data, type=value_type)
        except (InvalidToken, ValueError) as error:
            raise UserError("Your login has expired, or your browser refuses cookies. Please start again.") from error

    def _create_redirect(self, url: str, value: LoginAttempt | SessionCookie) -> web.Response:
        response, parts = web.Response(status=303), urlsplit(self._get_settings().get_url("signup"))
        response.headers["Location"] = url
        response.set_cookie(
            COOKIE_NAME,
            self._cipher.encrypt(msgspec.json.encode(value)).decode(),
            max_age=SESSION_TIMEOUT_S,
            path=parts.path,
            secure=parts.scheme == "https",
            httponly=True,
            samesite="Lax",
        )
        return response

    def _render_page(self, request: web.Request, status: int, **values: object) -> web.Response:
        """Links are relative, so that they work behind a proxy with a path prefix."""
        text = self._template.render(root="./" + "../" * (request.path.count("/") - 1), **values)
        return web.Response(status=status, text=text, content_type="text/html", headers={"Cache-Control": "no-store"})


def _check_token(token: object, expected_token: str) -> None:
    if not (isinstance(token, str) and hmac.compare_digest(token.encode(errors="replace"), expected_token.encode())):
        raise UserError("This request does not belong to your login. Please start again.")
