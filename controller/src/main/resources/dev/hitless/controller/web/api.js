const TOKEN = "hitless-token";
const WHY_SIGNED_OUT = "hitless-signed-out";
const PATIENCE_MS = 10_000;

export class SignedOut extends Error {}

/** The controller has answered, and says no: the name is unknown, or the token may not read it. */
export class Refused extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const signIn = (token) => sessionStorage.setItem(TOKEN, token.trim());

/** The page is loaded again, so that nothing stays of what that token was shown. */
export function signOut(why = "") {
  sessionStorage.removeItem(TOKEN);
  sessionStorage.setItem(WHY_SIGNED_OUT, why);
  location.reload();
}

export function takeWhySignedOut() {
  const why = sessionStorage.getItem(WHY_SIGNED_OUT);
  sessionStorage.removeItem(WHY_SIGNED_OUT);
  return why ? [why] : [];
}

export async function get(path, query = {}) {
  const response = await fetch(`v1/${path}?${new URLSearchParams(query)}`, {
    headers: { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` },
    signal: AbortSignal.timeout(PATIENCE_MS),
  });
  const body = await response.json();
  if (response.status === 401) throw new SignedOut(body.message);
  if (!response.ok) throw new (response.status < 500 ? Refused : Error)(body.message);
  return body;
}
