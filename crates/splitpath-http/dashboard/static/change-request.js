// Sends a change, and finds out its outcome if the response is lost.

import { AccessError, InvalidRequestError, requestJson } from "./api.js";

const [MAX_ATTEMPT_COUNT, RETRY_DELAY_MS] = [5, 2000];

/** The change may or may not be stored. */
export class UnknownOutcomeError extends Error {}

/** A change that takes effect at most once, however often it is sent. */
export class ChangeRequest {
  /** Whether an attempt has ended without an answer about its effect. */
  hasLostResponse = false;

  /** @param {ApiRequest} request */
  constructor(request) {
    // Unlike `randomUUID`, this needs no secure context.
    const idempotency_key = crypto.getRandomValues(new Uint32Array(4)).join("-");
    this.request = { ...request, parameters: { ...request.parameters, idempotency_key } };
  }

  /**
   * Repeats the request until a node accepts or refuses it, and calls `onRetry` before each repetition.
   * After an `UnknownOutcomeError`, it can be called again.
   * @type {(onRetry: (error: Error) => void) => Promise<{message: string} | null>}
   */
  async send(onRetry) {
    for (let attemptCount = 1; ; attemptCount++) {
      try {
        return await requestJson(this.request);
      } catch (caught) {
        const error = /** @type {Error} */ (caught);
        const isUndecided = this.hasLostResponse && error instanceof AccessError;
        if (error instanceof InvalidRequestError && !isUndecided) throw error;
        this.hasLostResponse = true;
        // The cluster does not keep a large response for a repetition.
        if (error.message.startsWith("the change was stored, but")) return null;
        if (isUndecided || attemptCount === MAX_ATTEMPT_COUNT) throw new UnknownOutcomeError(error.message);
        onRetry(error);
      }
      await new Promise((resolve) => setTimeout(resolve, RETRY_DELAY_MS));
    }
  }
}
