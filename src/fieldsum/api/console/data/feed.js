// Follows the server's events, and after any break resumes from the last one that it saw.
//
// The browser's own EventSource cannot send a token in a header, gives up for good on an error
// status, and never notices a connection that has gone quiet; so this reads the stream itself.

import { set } from "../state.js";
import { pause, request, signOut } from "./http.js";

const RETRY_MS = 1000;
/** The server sends its cursor every three seconds, even when there is no news: docs/api.md. */
const SILENCE_MS = 8000;

export async function follow(cursor, onAnswer) {
  for (;;) {
    try {
      for await (const { event, id, data } of events(cursor)) {
        if (event === "answer") onAnswer(JSON.parse(data));
        cursor = id ?? cursor;
      }
    } catch (problem) {
      if (problem.status === 401) return signOut();
      // The store was restored from a backup, and no longer holds all that the page has shown.
      if (problem.status === 409) return location.reload();
    }
    set({ connection: "lost" });
    await pause(RETRY_MS * (1 + Math.random()));
  }
}

async function* events(cursor) {
  const link = new AbortController();
  const hangUp = () => link.abort();
  let watchdog = setTimeout(hangUp, SILENCE_MS);
  addEventListener("offline", hangUp, { signal: link.signal });
  try {
    const response = await request("events", { search: { cursor }, signal: link.signal });
    set({ connection: "live" });
    const reader = response.body.pipeThrough(new TextDecoderStream()).getReader();
    let unfinished = "";
    for (let chunk = await reader.read(); !chunk.done; chunk = await reader.read()) {
      clearTimeout(watchdog);
      watchdog = setTimeout(hangUp, SILENCE_MS);
      const blocks = (unfinished + chunk.value).split("\n\n");
      unfinished = blocks.pop();
      yield* blocks.map(parse);
    }
  } finally {
    clearTimeout(watchdog);
    hangUp();
  }
}

const parse = (block) =>
  Object.fromEntries(
    [...block.matchAll(/^(\w+): ?([^\n]*)/gm)].map(([, field, value]) => [field, value]),
  );
