const TOKEN = "hitless-token";
const PATIENCE_MS = 10_000;

export class SignedOut extends Error {}

/** The controller has answered, and says no: the name is unknown, or the token may not read it. */
export class Refused extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN) !== null;
export const signIn = (token) => sessionStorage.setItem(TOKEN, token.trim());
export const signOut = () => sessionStorage.removeItem(TOKEN);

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
