// A client of the payments application in ../payments. Its answers are not signed, so a shop asks
// only a copy that it runs itself.

export class Payments {
  constructor(url) {
    this.url = url;
  }

  /**
   * How a transaction ended: `{ outcome, position, settled }`, or `undefined` if it is still not
   * executed after `waitMs`.
   */
  async result(id, waitMs = 30_000) {
    const answer = await this.#get(`/v1/results/${id}?wait_ms=${waitMs}`);
    return answer.code === "not_found" ? undefined : answer;
  }

  async balance(account) {
    return BigInt((await this.#get(`/v1/accounts/${account}`)).cents);
  }

  async #get(path) {
    const response = await fetch(this.url + path);
    const answer = await response.json();
    if (!response.ok && answer.code !== "not_found") throw new Error(answer.message);
    return answer;
  }
}
